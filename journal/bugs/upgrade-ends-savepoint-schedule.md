# An upgrade during a job's first scheduled savepoint ended its schedule

- **Found by** independent testing of the rolling upgrade from 0.4.0.
- **Symptom.** The coordinator was restarted with the new release while 0.4.0 wrote the job's first savepoint. Every later try failed with "the savepoint's location lacks object=savepoint-location", although the volume was mounted.
- **Cause.** 0.4.0 writes no [marker of the location](savepoints-on-unmounted-location.md), and only a complete savepoint stood in for it.
- **Fix.** Until `cluster finalize`, an unfinished savepoint of the job does too. A try that finds its location replaced after its first write deletes that object, so that no mount point is accepted later.
- **Test.** `continuesAnUnfinishedFirstSavepointOnlyDuringAnUpgrade` and `acceptsNoMountPointThatReplacesItsLocationDuringATry` in `SavepointSchedulerTest`.
- **Cost.** One deletion in a try that fails this way.
- **Not covered.** A job for which 0.4.0 has started no savepoint at its location gets the same error, which names the remedy.
