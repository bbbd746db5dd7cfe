# After a restart of the cluster, joined records wait for further input

- **Found by** independent testing of 19706dd2. Release 0.4.0 does the same.
- **Symptom.** A temporal join with versions 8 s behind fed a shuffle, a stateful function and a keyed sink. The cluster was stopped and started under load, and the input paused 5 s later. In 4 of 5 runs, the last seconds of one partition stayed unpublished until further input arrived. The output was then exact.
- **Cause.** Very likely [a waiting record that delays other partitions](waiting-join-record-delays-other-partitions.md). The test ended with a burst of readings whose versions never came. If the restarted job still had a backlog, one partition's part of that burst was stamped before the other's earlier readings.
  Without any restart, delaying the last 2 s of one partition until after the burst gave the same symptom: 216 kB waited before the function until further input arrived. A restart passed when the job had caught up before the burst. Each ran once. The original script passed both reruns, so its own failure was not inspected.
- **Open,** as that bug.
- **Test.** `PartitionDelayTest.countsJoinedRecordsWhileAnotherPartitionWaits`, an expected failure.
