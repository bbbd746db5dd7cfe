# An exception in the write of a logged checkpoint is lost

- **Found by** a review of the code at c5f77139, and not seen on a cluster.
- **Symptom.** The checkpoint, or all further consolidations, would hang without an error.
- **Cause.** The fallback and the consolidation caught only `IOException` on their own threads, and the future that reports a write to the root was dropped.
- **Fix.** An `UncheckedIOException` is an I/O error as in other writes. Any other exception is thrown in the attempt's mailbox.
- **Test.** `CheckpointLogWriterTest.failsAFallbackWriteWithAnUncheckedException` and `failsTheWriteAfterAConsolidationWithAnUncheckedException`. The step from there to the mailbox has no test.
- **Cost.** None.
