# An isolated broker made an active partition idle

Also `fenced-broker-late-records`.

**Found by** independent tests of the Kafka connector and with network partitions (models).

**Symptom.** The source stayed with a fenced leader, judged its partition idle, and later rejected about 1,000 punctual records as late.

**Cause.** The leader, its epoch and the end offset all came from the same stale broker.

**Fix.** The fetcher follows the newest metadata, and each end offset comes from a leader that was [confirmed](isolated-broker-bounded-read.md) after the time that it vouches for.

**Test.** `StaleBrokerTest.takesTheEndOffsetFromTheCurrentLeader` and `reportsNoEndOffsetOrTruncationWhileOnlyTheFormerLeaderResponds`.

**Cost.** With an idle timeout, each source task sends ten metadata requests a second to every broker. No partition of the task becomes idle while one of their in-sync replicas is unreachable.
