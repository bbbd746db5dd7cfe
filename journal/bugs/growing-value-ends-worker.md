# A growing state value ends its worker

- **Found by** listing the buffers of the state, and then on real processes.
- **Symptom.** A value that grew by 500 kB with each record ended a `512m` worker at 28 MB.
- **Cause.** Values had no limit, and a read, a write and a delta each copy one.
- **Fix.** A write above [a limit that follows from the heap](large-value-refused-on-large-worker.md), which is 23 MB there, fails the job with the table and the size.
- **Test.** `GrowingValueTest`.
- **Cost.** One comparison for each write. A slightly larger value could be written before, if the heap was otherwise empty.
- **What remains.** The check follows the encoding, so one step far beyond the limit can still end the worker. The message does not name the key.
