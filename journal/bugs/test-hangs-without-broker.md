# A test hung once its broker had ended

- **Found by** the test suite on a saturated machine. Why that broker ended is unknown.
- **Symptom.** `OutageExampleTest` never ended.
- **Cause.** Without metadata, each send blocks for 60 s and reports the timeout only in its future. A round of 300 sends took five hours, and the executor's `close` waited for it.
- **Fix.** The producer of `TestTopics` throws from the first such send, and its `close` has a timeout.
- **Test.** `TestProducerTest`. With its broker killed and a failure injected, the former test still hung after 400 s, and this one reported the failure after 149 s.
- **Cost.** None.
