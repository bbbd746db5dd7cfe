# Wall-clock timers reported live meters as silent after an outage

- **Found by** independent testing of c5f77139.
- **Symptom.** After a stall of Kafka's replication, 3,400 to 3,900 of 4,000 live meters were reported silent, and after a failover of 3 s all meters of one partition. On a worker whose clock was behind, timers fired during an outage.
- **Cause.** Only a gap between two answers counted as an outage, and only one of over 5 s got `weir.max-reconnect-ms`. Timers derived from the worker's clock, and marks from the others'.
- **Fix.** A probe waits for replication, and reports errors and the leader epoch, which checkpoints of format 5 store. Timers derive from the later of the worker's and the leader's clock. [The decision](../wall-clock-timers.md#outages-of-the-log) has the rules.
- **Test.** `PartitionProbeTest`; in `WallClockOutageTest`, `raisesNoAlarmIfProducersReturnWithinTheReconnectTime` and `keepsTheTimeoutOfAFunctionWhoseClockIsBehind`.
- **Cost.** Any change of a partition's leader delays alarms by `weir.max-reconnect-ms`, and so does each restart of a Kafka source before an upgrade is finalized. A probe sends a second `ListOffsets` request to each leader. A leader whose clock is ahead delays alarms by that much.
