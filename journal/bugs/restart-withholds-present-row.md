# A restart changes whether a file's last row had the present time

**Found by** an independent review of [an earlier fix](misdated-last-row.md) (a model).

**Symptom.** A followed file with yesterday's rows gained one with the present time. After a stop of 310 s, the idle timeout did not confirm it, and a temporal join never emitted it. In the simulator, a restart at the time of a misdated row confirmed that row, and made the next file late.

**Cause.** The time of reading was derived from the partition's silence, which starts again with the task.

**Fix.** A jump is compared with the wall clock once, when it is read, and checkpoints store the result.

**Test.** `IdlePartitionTest.confirmsAJumpToThePresentAfterALongStop` and `confirmsNoMisdatedLastRecordThatHasTheTimeOfARestart`.

**Cost.** The section `sequential-jumps` has an entry per file with an undecided jump. A jump from an earlier release's checkpoint, or one that no checkpoint covered, is compared with the clock after the restart.
