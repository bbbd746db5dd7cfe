# The cancellation of a stopped job displaced its successor

**Found by** an independent test of the operator's tools (a model).

**Symptom.** `take-over-sink` ran during an outage of the sink, and a job from a later savepoint published the inherited output. `job cancel` of the stopped original published that output again, and the successor stalled.

**Cause.** A shard keeps a repair's permission until its next claim, and the attempt that publishes for a cancellation used it. So did `reset-sink` and pending repairs.

**Fix.** In the mode `PUBLISH_STOPPED`, `ProgressCheck` checks the destination's owner as without a repair. The cancellation is refused, and the permission remains for `job resume`.

**Rejected.** Revoking the permission would also disable a `reset-sink` for lost progress, which displaces no job.

**Test.** `SinkProgressSimulationTest.displacesNoJobInTheCancellationOfAStoppedOne`.

**Cost.** A stopped job must be resumed to take its sink back.
