# A shutdown recorded no confirmation

**Found by** an independent test of the connectors (a model).

**Symptom.** `cluster stop` under load, and `cluster start` after the output topic's retention. In 2 of 3 runs the job needed `reset-sink`, which repeated 485 and 420 records.

**Cause.** A worker ended at SIGTERM as in a crash. Its last publication follows its last checkpoint, so nothing recorded that Kafka has confirmed it.
Once its records are removed, it cannot be told from a [partial commit](partial-commit-removed.md). 0.2.0 assumed a complete one, and lost records otherwise.

**Fix.** At SIGTERM each shard ignores further commits, publishes and confirms its committed output, and writes a `ShutdownMarker` to the store.
The marker names the attempt, not a sequence, so it also covers a prepared transaction whose commit never reached the worker. It is read only if the sink cannot verify a publication.

**Test.** `PublicationConfirmationTest.confirmsTheOutputAtAShutdown` and `recordsNoShutdownWithoutAConfirmation`. They call the shutdown directly.
An independent review (a model) sent the signal to real processes, and let the open transaction time out before the records were deleted. The former code needed `reset-sink` after its first stop, and the fix was exact in 4 of 4.

**Cost.** One PUT per shard, and up to 2.5 s before a worker exits. A shutdown that cannot reach the destination or the store in that time counts as a crash.
