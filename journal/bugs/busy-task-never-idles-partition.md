# A busy task never finds a partition idle

**Found by** an independent test (a model).

**Symptom.** A silent partition held the watermark while its task read the backlog of another, despite an idle timeout.

**Cause.** Idleness was checked only after a poll without any record.

**Fix.** A busy task checks it every 100 ms.

**Test.** `IdlePartitionTest.detectsIdlenessWhileAnotherPartitionHasABacklog`.

**Cost.** A busy task with an idle timeout requests end offsets too.
