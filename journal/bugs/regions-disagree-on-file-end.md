# Regions read a `readOnce` file to different ends

- **Found by** an independent test of the core (a model).
- **Symptom.** A file grew after the faster region had reached its end. The job finished with 150,000 rows in one sink and 151,000 in the other.
- **Cause.** Each copy of a bounded source finished at the end that it found.
- **Fix.** The leader passes the committed end of a partition to the other copies, which finish there. If one has already read further, the job does not finish: `job status` names both offsets, and `job update --allow-unequal-offsets` accepts them. Each sink is then exact for the prefix that its region has read.
- **Rejected.** Refusing to share a bounded file breaks correct jobs. An end that is fixed at planning would truncate a file that the operator corrects later. Agreeing on the end first would make each region wait for the slowest.
- **Test.** `RegionHaltTest.endsEachCopyOfASourceWhereTheFirstHasEnded` and `finishesWithUnequalEndsOnlyWithConsent`
- **Cost.** `SourceDirective` has a further field. A copy checks each record against the end once that is known.
