# A cancellation after a rescaling left committed output invisible

**Found by** an independent test of the Kafka connector's fixes (a model).

**Symptom.** Kafka skipped a commit marker during a broker's outage. The job was rescaled, and `job cancel` then succeeded. Consumers read 0 of 100 records after the broker had returned.

**Cause.** A shard [waited for the confirmation](finished-job-skipped-marker.md) only of what its own attempt had published.

**Fix.** A checkpoint has the section `unconfirmed-publication` while published chunks lack their confirmation, and the next attempt then waits for it too.
Waiting in every attempt was rejected: a job without pending output could no longer be ended once its destination is gone.

**Test.** `PublicationConfirmationTest.refusesToCancelUntilAnEarlierAttemptsOutputIsConfirmed`.

**Cost.** One more checkpoint, a second after output pauses. If an attempt fails before a checkpoint has stored the confirmation, and the destination is then gone, `job cancel` needs `--allow-dropped-output`.
