# Versions that also go to a keyed sink take effect early

**Found by** an independent test of the changes to event time (a model).

**Symptom.** Quarter-hourly prices passed a `reduce` to a join and to a keyed sink. With one delayed price per quarter, or with 3 MB of correct prices per quarter, 11 of 12 readings got the next quarter's price.

**Cause.** That sink derives its order from log times, so the source emitted each refuted or oversized run at the old log time.

**Fix.** An oversized run leaves with its own times unless they are in the future, and so does a jump before 999 tombstones. In such a source, delayed records do not refute a larger number of plausible jumps.

**Test.** `HeldVersionsTest.appliesLoggedVersionsAtTheirOwnTimes` and `keepsTheTimeOfAVersionBeforeManyTombstones`.

**Cost.** Those delayed records are beyond the lateness, and are now rejected, as they are without confirmation.
