# A session is lost after reset-time

**Found by** an independent test of the operators (a model).

**Symptom.** A session that reached the time of an emitted, misdated one was never emitted.

**Cause.** Emitted and merged entries stay in their panes without a timer. After a reset, records merged into them.

**Fix.** A restore that lowers the watermark removes the entries that ended before the stored one. That also covers entries stored by earlier releases, and adds no write to each session.

**Test.** `ResetStateTest.emitsASessionThatOverlapsOneFromBeforeTheReset`.

**Cost.** A reset scans the panes before the old watermark.
