# A failed deletion of a pin keeps its checkpoint

- **Found by** a review of c5f77139.
- **Symptom.** If the store failed as a savepoint ended, the files of its checkpoint stayed until the next election or the job's end.
- **Cause.** `Savepoints` tried to delete the pin once, and dropped the result.
- **Fix.** It repeats the deletion every 5 s while it leads. A new leader still lists the earlier pins only once, since a later listing would include its own.
- **Test.** `SavepointSafetyTest.releasesItsPinAfterAnOutageOfTheStore`.
- **Cost.** None.
