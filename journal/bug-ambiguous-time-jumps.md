# Some time jumps are misjudged

**Found by** an independent test of the changes to event time (a model).

**Symptom.** After an outage of an hour, one version and then one record from before the outage arrive. The version takes effect an hour early. Conversely, a misdated batch above 4 MiB whose date is in the past reaches a keyed sink behind a version function after its successors.

**Cause.** The first log also results from one version that is dated an hour ahead, which must not wait for its date. The second starts like a correct batch after a pause, and a source holds at most 4 MiB.

**Status.** Open. Any rule that decides after a bounded number of records or bytes misjudges one of two logs with that prefix. Keeping the own time within four reporting intervals, and beyond 4 MiB unless it is in the future, has narrowed both cases. Emitting every large batch at the log time kept the order, and gave correct input wrong versions.

**Test.** `HeldVersionsTest.keepsTheTimeOfAVersionBetweenAnOutageAndALateRecord` and `keepsTheOrderOfALargeMisdatedBatchInABacklog`, both expected to fail.
