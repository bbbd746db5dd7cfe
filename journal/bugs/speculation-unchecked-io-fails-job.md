# A speculative call's `UncheckedIOException` fails the job

- **Found by** independent testing of c5f77139.
- **Symptom.** The region restarted until the accumulator was complete. The result was correct.
- **Cause.** `SegmentBuilder.runCalls` takes every such exception for one of the state store.
- **Fix.** It ends only the speculation, like any other exception. A speculative step changes no state, so the same holds for a failed read of the store: the close repeats that read, and reports its failure.
- **Test.** `NeedlessFailureTest.ignoresAnUncheckedIoExceptionOfASpeculativeCall`.
- **Cost.** A damaged state file is reported at the close, and not during its lead.
