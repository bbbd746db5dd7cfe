# A refused savepoint deleted another request's claim

- **Found by** a review of the code (a model), and confirmed in the simulator.
- **Symptom.** After a failed conditional write, a request found the location occupied, and deleted the object `claim` of the request that was writing there.
- **Cause.** `SavepointTarget` counted that object as its own whoever had written it.
- **Fix.** After a failure it reads the object, and owns it only if it has this request's content.
- **Test.** `SavepointSafetyTest.keepsTheClaimOfAnotherRequestAfterAFailedConditionalWrite`.
- **Cost.** One read after a failed conditional write.
