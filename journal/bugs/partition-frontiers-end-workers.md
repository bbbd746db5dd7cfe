# Many partitions behind a wide join end workers

- **Found by** independent testing of c5f77139.
- **Symptom.** A job with 16,384 partitions, 128 join tasks and 16 shards was accepted, and ended both default workers.
- **Cause.** Each channel behind a shuffle keeps an offset for every partition, which `HeapEstimate` did not count.
- **Fix.** The planning worker counts those offsets, and the leader refuses a new or grown plan that they take beyond half of the heap. Partitions can be added later, and workers lost, so a task also fails the job once one edge's offsets would fill three quarters of its worker's heap.
- **Not built.** Smaller frontiers. Each channel also sends its offsets with every marker, which was 400 MB for each checkpoint of this job.
- **Test.** `HeapLimitTest`.
- **Cost.** `PlannedJob` has a new component, so until `cluster finalize` only the task's check applies. That check does not add up several edges or jobs.
