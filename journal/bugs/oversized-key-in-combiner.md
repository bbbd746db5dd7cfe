# One oversized key fails every restore

- **Found by** independent testing of c5f77139.
- **Symptom.** A record whose window key exceeded 32 KiB was committed. Each later attempt failed without a position, and neither `skip-record` nor a filter helped.
- **Cause.** A key was checked when it entered a batch, and a checkpoint stores the combiner's entries before that.
- **Fix.** The combiner checks a key when it inserts it, and the key cache before it merges a second record into an entry. A checkpoint that already has such a key is refused with the advice to filter it and rewind.
- **Test.** `FailurePositionTest.namesARecordWithAnOversizedKey`.
- **Cost.** One comparison for each inserted key. The cache encodes a key other than a string once more for each entry with several records.
