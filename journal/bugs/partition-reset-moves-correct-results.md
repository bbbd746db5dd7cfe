# reset-time of one partition gives another partition's results an old version

**Found by** an independent test of the changes to event time (a model).

**Symptom.** After a reset of partition 0 to minute 10, the windows of partition 1 for minutes 11 to 28 joined the price of minute 10.

**Cause.** Window results have no partition, so the reset moved all that waited in the join.

**Fix.** They move no lower than the highest log time of the partitions before them that are not reset (`UnresetTimes`).

**Test.** `ResetStateTest.keepsTheTimesOfResultsThatAnotherSourceHasReached`.

**Cost.** At a reset of a job with a temporal join, each worker reads the checkpoint objects of the sources.
