# Two producers with unequal clocks lose versions before a sorted function

**Found by** independent testing of [the single threshold](../one-jump-threshold.md).

**Symptom.** With `ofLogTime()`, two producers took turns every 10 s, and one's clock was 20 s behind. 199 of 400 versions were `FUTURE` rejects, and 2 with release 0.4.0.

**Cause.** Each jump was interrupted, and was no nearer to the next confirmed time than to the old log time. The exception for a jump that makes no record late applied only to a partition's first record.

**Fix.** It applies to every record.

**Test.** `JumpThresholdPropertyTest.rejectsNoVersionOfTwoProducersWithUnequalClocks`.

**Cost.** If a misdated record is at most 5 minutes ahead and the log reaches it before it is refuted, the records that interrupted it take its time before a sorted operator.

## What remains

If the slower clock's records are dense, the log has not reached the other's when it decides them, and they are rejects as in 0.4.0. `rejectsNoVersionOfTwoDenseProducersWithUnequalClocks` shows it.
Accepting them would let one misdated record move the next 5 minutes of versions. `withMaxJump` declares that such steps are regular.

No default can accept them: the log equals one that `ignoresRecordsThatAreDatedAhead` draws, with a record 20 s ahead before each correct one, and a sorted function cannot take both groups at their own times.

| option | verdict |
| --- | --- |
| confirm the faster clock | The other's records take its time, silently. |
| give the faster clock's records the log time | A misdated version takes effect early. |
| fail the job | One misdated record would stop a job that now only rejects it. Without a sink for rejects, it fails already. |
| name `withMaxJump` in the reject (chosen) | `rejectsNoVersionOfTwoDenseProducersWhoseSkewIsDeclared` shows the way on. |

[A comparison of six other rules](../ambiguous-sparse-logs.md) has the logs that look alike.
