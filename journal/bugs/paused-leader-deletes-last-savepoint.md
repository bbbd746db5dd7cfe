# A paused leader deleted the last savepoint

- **Found by** independent testing of c5f77139.
- **Symptom.** With `weir.savepoint-count=1`, no savepoint was left after a pause of the leader.
- **Cause.** Its successor deleted its unfinished savepoint. It then resumed, took that for complete, and deleted the previous one.
- **Fix.** A deletion follows a listing, after which a majority has confirmed the term in which the try began. Complete savepoints are deleted only if that listing has the new one. Checking the listing alone would not do, since a successor can be about to delete it.
- **Test.** `SavepointSchedulerTest.reportsOnlySavepointsThatStayOnItsVolume`.
- **Cost.** Two confirmations of the leadership for each savepoint.
