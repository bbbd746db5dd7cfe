# A rewind replaced a day's total by a partial one

**Found by** independent testing of c5f77139.

**Symptom.** Retention had removed part of a day. A rewind published that day again with 440 instead of 1,440 Wh, if the totals were also a join's versions.

**Cause.** A source of versions returned to its earliest offsets without a bound of the skipped times.

**Fix.** It resolves them like any other rewind, and so withholds the cut windows. If those are versions, the rewind is refused without `--allow-partial-results=JOIN:versions`.

**Test.** `MissingVersionsTest`.

**Cost.** The planning of such a rewind reads each partition's first record.
