# A stopped clock stops event time

**Found by** an independent test of the operators (a model).

**Symptom.** One of 200 quarter-hourly meters repeated its last timestamp. No later window closed.

**Cause.** Its record refuted each quarter's jump. It was to be ignored once far behind the log time, which had stopped with it.

**Fix.** `Refutations` counts the runs that are refuted while the log time stands still. Ascending runs are confirmed at the third if they have the majority and continue the log time, and otherwise at the 16th, after an hour of event time.

**Other attempts.** Ignoring every repeated timestamp would confirm a wrong clock beside readings that carry their quarter as timestamp.

**Test.** `CorrectInputTest.closesWindowsAfterAClockHasStopped`, and `keepsRefutingAWrongClockWhileTheLogTimeStandsStill` for the opposite case.

**Cost.** While the log time stands still after a refutation, the partition's records take the filter's slow path.
