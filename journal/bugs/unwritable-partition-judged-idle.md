# A partition that refused writes was idle

**Found by** an independent test (a model).

**Symptom.** A partition fell below `min.insync.replicas`. Its producer retried, the source judged it idle, and the retried record was late.

**Cause.** The leader answered the request for its end offset at once, so the idleness detector saw no outage.

**Fix.** Such a partition gets no end offset until it accepts writes, and the stall cause says so. The detector then gives the producers a whole timeout, as after any outage.
Without `DescribeConfigs`, a write is assumed to need a majority of the replicas.

**Test.** `SourceStallTest.reportsNoEndOffsetWhileThePartitionRefusesWrites`.

**Cost.** One more request in each round while a replica is out of sync.
