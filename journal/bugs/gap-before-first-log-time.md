# A gap in a young log stopped no lookup

- **Found by** a rerun of [another compaction key](other-compaction-key-hides-version.md) on a cluster, after its fix had passed the simulator.
- **Symptom.** The tariffs spanned less than 5 s, and a reading got an older tariff instead of a removed one, without an error.
- **Cause.** A partition emits its first records before they confirm its log time. The gap took that unknown time as its end, so every lookup was after it. The simulator's sources confirmed no jumps.
- **Fix.** Until the partition has a log time, a gap takes the highest time of those records.
- **Test.** `MissingVersionsTest.publishesNoRowWithALostVersionBeforeItsPartitionHasALogTime`, where 4 of 4 seeds fail without the fix.
- **Cost.** If one of those records is dated far ahead, lookups without a version stop until that time.
