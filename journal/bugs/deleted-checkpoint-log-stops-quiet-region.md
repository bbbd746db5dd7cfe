# A deleted checkpoint log stopped a quiet region

**Found by** an independent test of the core (a model).

**Symptom.** The topic was deleted while the region had no output. Its next rescaling demanded `reset-sink`, although the store had every checkpoint.

**Cause.** Infrequent checkpoints bypass the log, so the worker never noticed the deletion and kept its binding.

**Fix.** With each checkpoint that follows a pause and a stored one, the worker checks the log's id in the background. If the log is gone or unreachable, it withdraws the binding and binds again, as after a failed append.
The leader cannot decide this alone: Raft may have lost a commit that only the log had. Unbinding at every pause would have cost each burst of output two more PUTs.

**Test.** `CheckpointLogWriterTest`.

**Cost.** A few Kafka requests for each checkpoint of a quiet region.
