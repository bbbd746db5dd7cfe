# An update that removed a region dropped its pending repair

- **Found by** an independent test of the core (a model).
- **Symptom.** `set-position` was pending in a stopped job. A resumption that moved the source to `main` read the rows that it should have skipped.
- **Cause.** `JobUpdate` checked the pending repairs only of the regions that received a new base.
- **Fix.** An update is refused if any region gains an operator for which another has a pending repair. That also covers a new copy of a source.
  `set-position` now raises the offset base in every copy of a shared source, also in one that moves forward, so that records can later move between the copies.
- **Test.** `RegionUpdateTest.refusesToMoveASourceWithAPendingRepair`
- **Cost.** Such a change takes two commands.
