# The status and the dashboard showed stale output as fresh

- **Found by** independent testing of c5f77139, in a browser.
- **Symptoms.** After 31 s without a broker, the output age was 18 s, and after a leader change it had peaked at 1 s. A job that was behind or stopped showed no present output age. With one empty partition, the list of jobs named that instead of a hot key.
  The demo's dashboard did not mark a stalled ranking. Without a leader, `cluster status` showed 0 tasks, and in a source's outage the metric of the event time delay was 0.
- **Cause.** `StalenessHistory` counted from when it noticed a stall, and several figures used 0 for unknown.
- **Fix.** Sinks report their last publication and their oldest waiting commit. `OutputMeter` derives [the age and the delay](../metrics.md#output-age) from those and the sources' backlogs, and an unknown figure is null.
  The list shows both findings. The dashboard compares the clock with the close of the next window. A job's page lists the nodes that are down, and scrolls to a clicked vertex's tasks.
- **Result.** With the grid job, and a broker paused for 50 s, the alert region's age stayed within 1.3 s of that of the last alert that a consumer had received, also under a new leader. One run, on a shared machine.
- **Limits.** A source cannot tell a paused broker from an idle one before its request times out. Until then the age grows, but not the delay. Records in channels are not in the delay.
- **Tests.** `AlertRuleSimulationTest.measuresTheOutputAgeFromTheLastPublication`, `BrowserTest`, `PartitionBacklogTest`, `PublicationTimesTest`, `ClusterCommandTest.showsTheTasksAsUnknownWithoutALeader`.
- **Cost.** Two numbers in a sink's report, and one queue entry for each commit with output. Nothing per record; not timed. The age is unknown until an upgrade from 0.4.0 is finalized.
