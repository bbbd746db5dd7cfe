# A delayed second record makes the first a reject

**Found by** independent testing of c5f77139.

**Symptom.** The second tariff of a partition was 2 s behind the first, which became a `FUTURE` reject. The same happened to the first record after any long pause.

**Cause.** One record refuted a held jump, whatever followed.

**Fix.** [A refutation needs four consecutive records](../one-jump-threshold.md), and a jump that later records reach keeps its time.

**Test.** `JumpThresholdPropertyTest.ignoresARecordThatIsDatedBehind`.

**Cost.** Before a temporal join, the successors of a misdated record wait for up to four further records.
