# After a restart of the cluster, joined records wait for further input

- **Found by** independent testing of 19706dd2. Release 0.4.0 does the same.
- **Symptom.** A temporal join with versions 8 s behind fed a shuffle, a stateful function and a keyed sink. The cluster was stopped and started under load, and the input paused 5 s later. In 4 of 5 runs, the last seconds of one partition stayed unpublished until further input arrived. The output was then exact.
- **Cause.** Not established. That partition's offset frontier at the `OrderedOperator` seems to stay behind. Runs that ended with a kill or a pause did not show it.
- **Open.** No fix has been tried.
- **Test.** None.
