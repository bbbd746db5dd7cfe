# A stopped job with unpublished output could not be cancelled

- **Found by** an independent test of the operator's tools (a model), which compared the manual with running clusters.
- **How it showed.** `job cancel` was refused although the destination worked again. It advised `job resume`, which makes the job's savepoint stale.
- **Cause.** Only a running job got an attempt that publishes the output of its checkpoint.
- **Fix.** A cancellation starts such an attempt for a stopped job too. Its stored mode, `PUBLISH_STOPPED`, makes any leader return the job to `STOPPED` if the request is refused or lost.
  If a restored job has taken over the output, the refusal says that `--allow-dropped-output` loses nothing. A job that was stopped for crashing workers runs no code until `job stop` confirms the stop.
- **Tests.** `JobRescueTest.publishesTheOutputOfAStoppedJobBeforeItCancels` and `staysStoppedAfterACancellationThatIsRefusedOrInterrupted`.
- **Cost.** While the destination is down, the refusal takes 10 s, in which the job is not listed as stopped.
