# No window closes if each file's rows have one timestamp

**Found by** independent testing of [the single threshold](../one-jump-threshold.md).

**Symptom.** A followed directory with an idle timeout got a file of 20 readings each quarter-hour, and no window closed. Release 0.4.0 closed them.

**Cause.** A first time needs a span of 5 s, and an idle file follows only the other files' log time. So no file ever had one.

**Fix.** The idle timeout confirms a first time that has four jumps, and is not ahead of the clock.

**Test.** `IdlePartitionTest.confirmsTheFirstTimeOfAnIdleSequentialPartition`.

**Cost.** A first file that consists of four or more misdated rows in the past sets the time, as in 0.4.0.
