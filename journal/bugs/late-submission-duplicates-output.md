# A submission that was reported as absent started at a later election

- **Found by** an independent test of elections (a model).
- **Symptom.** The leader was paused while the write of a new job's first record was in transit. The next leader listed no such job, so the operator submitted it under another name. After one more election both ran, and all rows were published twice.
- **Cause.** A new leader fenced its predecessors by writing the next version of each record that it listed. A job without a record was not listed, so its first version could still arrive.
- **Fix.** A submission stores a reservation under `coordinator/submissions/`, has a majority confirm its term, and only then writes its record. A new leader lists the reservations first, and takes version 1 of each with a record that has no regions. One of the two conditional writes wins, so the job is adopted or can never start. The leader also deletes what an aborted restore has copied.
- **Related.** Every job that runs is now seen by all later leaders, so sequences rise whatever their clocks show. Records are grouped by job id and no longer by sequence.
- **Test.** `JobIdentityTest.neverStartsASubmissionThatALeaderHasReportedAsAbsent`, and `storesNoRecordAfterAnElectionDuringTheReservation`.
- **Cost.** One write, one deletion and one round trip to the followers per submission, and one listing per election. An aborted submission leaves one object of a few bytes. The format keeps its version.
