# `job stop --savepoint` failed for a bucket that refuses deletions

- **Found by** an independent test of the coordinator (a model).
- **Symptom.** The command failed with status 403, and left the location occupied. A location without conditional writes also failed every savepoint.
- **Cause.** The check before the stop wrote and deleted [the claim](two-savepoints-one-location.md), which is a conditional write.
- **Fix.** The check writes an object that does not count as content, and a failed deletion is only logged. A savepoint also writes an object with a unique name before it lists the location, which admits at most one request without a conditional write. `savepoint build` still needs that write.
- **Test.** `SavepointSafetyTest.writesOneSavepointToALocationThatRefuses` and `confirmsOneOfTwoConcurrentSavepointsWithoutConditionalWrites`.
- **Cost.** One more write. Without conditional writes, two concurrent savepoints can both be refused.
