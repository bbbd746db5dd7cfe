# Scheduled savepoints went to the leader's disk after an unmount

- **Found by** independent testing of c5f77139.
- **Symptom.** The schedule reported fresh savepoints, and the second site's volume received none.
- **Cause.** Each try created its location.
- **Fix.** Only a command creates a location, and marks it with an object, unless a job already has it, compared as normalized paths. A try requires that object before its copy, and its own savepoint in the listing afterwards. A rewind now checks its location too.
- **Test.** `SavepointSchedulerTest.reportsOnlySavepointsThatStayOnItsVolume`.
- **Cost.** Two more listings of one name for each savepoint. A location that was emptied needs its object again.
