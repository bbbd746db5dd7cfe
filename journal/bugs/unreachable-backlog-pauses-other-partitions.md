# An unreachable partition stopped a task's other partitions

**Found by** an independent test (a model).

**Symptom.** A worker lost its link to the broker of a partition with a backlog. The task's partition on another broker delivered 1 of 20 rows until the link returned.

**Cause.** The fetcher holds back partitions that are ahead of a backlog, even of one that it cannot read. Any failed fetch also ended the connections to all brokers.

**Fix.** A failure now concerns only its partitions, which retry with a backoff. In `FetchOrder`, a backlog holds back no other partition after a failure, or after 2 s without a response.
A partition that has waited 5 s gets one batch, so a last batch that is dated ahead cannot starve it.

**Test.** `SourceStallTest.readsAPartitionWhileAnothersBrokerIsUnreachable` and `FetchOrderTest`.

**Cost.** During a replay, a partition that is ahead delivers one batch every 5 s.
