# Many partitions behind a wide join end workers

- **Found by** independent testing of c5f77139.
- **Symptom.** A job with 16,384 partitions, 128 join tasks and 16 shards was accepted, and ended both default workers.
- **Cause.** Each channel behind a shuffle keeps an offset for every partition, which `HeapEstimate` does not count.
- **Open.** No fix has been tried.
- **Test.** `HeapLimitTest`, an expected failure.
