# A slow clock sets a partition's first time

**Found by** independent testing of [the single threshold](../one-jump-threshold.md).

**Symptom.** 20 meters reported each second, and one more was a day behind. No window closed, and before a temporal join 11,860 of 12,000 correct readings were `FUTURE` rejects. Release 0.4.0 rejected only the slow meter's.

**Cause.** Its first record supplied the span that confirms a first time, and was the lowest. The log time then followed the slow clock, whose records refuted all others.

**Fix.** `FirstTimes` leaves a record that is behind a partition's earlier ones out of the confirmation. Such records count only once they show that the earlier ones were misdated: when four consecutive ones span 5 s or outnumber them, or when fewer than four of the earlier kind follow each other.

**Test.** `JumpThresholdPropertyTest.ignoresASlowClockAmongTheFirstRecords`.

**Cost.** After two or three misdated first records, the first time can need two more records. Four misdated first records in a row are confirmed if further ones supply the span before the correct ones refute them. Only a partition without a log time takes this path, and nothing was timed.

## What remains

The slow clock still sets the first time if it writes one of the first two records, as in 0.4.0, or if fewer than four correct records follow each other. It also does as the third or fourth record, if it is at most 5 minutes behind or the next record is of a later report.
These logs equal a correct clock beside scattered misdated records, or beside the batches of a fast gateway. Letting batches of four add up to a confirmation would make the correct records of that log late. `ignoresASlowClockThatWritesTheFirstRecord` is an expected failure.

[A comparison of six other rules](../ambiguous-sparse-logs.md) has the logs that look alike.
