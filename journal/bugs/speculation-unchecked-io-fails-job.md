# A speculative call's `UncheckedIOException` fails the job

- **Found by** independent testing of c5f77139.
- **Symptom.** The region restarted until the accumulator was complete. The result was correct.
- **Cause.** `SegmentBuilder.runCalls` takes every such exception for one of the state store.
- **Open.** No fix has been tried.
- **Test.** `NeedlessFailureTest`, an expected failure.
