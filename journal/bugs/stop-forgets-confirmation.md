# A stop forgot a confirmation while another sink was down

**Found by** an independent test of the connectors (a model). It was a regression of [an earlier fix](partial-commit-removed.md).

**Symptom.** A job stopped while its file sink was down, and resumed after its output topic's retention. It needed `reset-sink`, which repeated 385 records.

**Cause.** The coordinator records a confirmation only if all shards have one, and no checkpoint follows the halt. So the healthy sink's last transaction counted as unconfirmed.

**Fix.** Each shard records its own `ConfirmedOutput` in the store: after a halt has lasted 1 s, or at once in an attempt that only publishes. Savepoints carry these markers.

**Test.** `PublicationConfirmationTest.keepsAConfirmationIfTheJobStopsWhileAnotherSinkIsDown`.

**Cost.** One PUT per shard in a long halt. One listing before the first claim after it, or after an attempt without a commit. If the PUT fails, the stop counts as a crash.
