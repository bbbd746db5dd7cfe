# A join used the wrong version after a compaction

**Found by** independent testing of c5f77139.

**Symptom.** A job was stopped while a tariff changed twice, and Kafka compacted the topic. It then priced readings at 10 instead of 20, without an error. After a rewind they had no tariff.

**Cause.** The source passed the removed offsets, and checked them only for expired tombstones.

**Fix.** The source reports its gaps to the joins, which [fail each lookup that a gap can affect](../missing-versions.md).

**Test.** `MissingVersionsTest`, where 18 of 24 seeds fail without the fix, and `GapDetectorTest`.

**Cost.** Such a job stops until `--allow-partial-results=JOIN:versions`, also where the removed record was of another key. After a gap, lookups wait for the end of the versions' backlog and two checkpoints.
