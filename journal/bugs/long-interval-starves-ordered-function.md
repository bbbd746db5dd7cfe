# A long checkpoint interval starved an ordered function

- **Found by** independent testing with Kafka and S3, before release 0.5.0.
- **Symptom.** With checkpoints 10 s apart, a stateful function behind a shuffle published nothing for 40 s. Release 0.4.0 published with each checkpoint.
- **Cause.** The frontier can advance only with markers. The [buffer's limit](reorder-buffer-exceeds-drain-limit.md) admitted 2 s of measured work between two, and started at nothing.
- **Attempted fix.** `GrowthLimit` does not apply from a configured interval of 1 s on.
- **Rejected.** A limit that grows with the interval, which was not built: its start would still take several intervals.
- **Test.** `OverloadedJobTest.keepsUpWithALongCheckpointInterval`, of which four of six seeds failed before.
- **Result.** 33,958 results after 35 s instead of none, in one run each on a shared machine.
- **Cost.** As in 0.4.0, such a job can [refuse an update under overload](overloaded-job-not-rescalable.md).
- **Gone** with [the limit itself](reorder-buffer-exceeds-drain-limit.md), which was undone.
