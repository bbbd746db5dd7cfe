# `reset-sink` skipped a custom sink's output after a restored backup

**Found by** a test of an open lead, during the fix of [another bug](custom-sink-absent-progress.md) (a model).

**Symptom.** After a restored backup and `reset-sink`, the first publication failed. The job continued without 10 of 31 records.

**Cause.** A sink that is not claimable keeps its higher sequence until the next publication. A second opening took it as proof that the chunks which were staged since the reset were published.

**Fix.** The first opening stores the sequence that replaces the discarded one, and later openings under the same reset use it.
A `PipelinedWriter` itself skips the chunks up to its sequence, as the simulator showed, and only a claim could lower that. So its job stops until that progress is deleted.

**Test.** `SinkProgressSimulationTest.resetsASinkThatIsNotClaimableAfterABackupIsRestored` and `refusesToLowerTheSequenceOfAPipelinedWriterWithoutAClaim`.

**Cost.** One small object per shard and reset. A first publication that ends at exactly the discarded sequence may be repeated.
