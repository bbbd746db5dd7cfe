# Held rows fail a job if their column is dropped after an update

- **Found by** an independent test of [an earlier fix](renamed-column-fails-held-rows.md) (a model).
- **Symptom.** An update replaced a component while rows waited behind a temporal join. The job was stopped, the column was dropped, and the resumption was accepted. Every attempt then failed until the column was added again. No row was lost.
- **Cause.** `SinkRules` and `SinkRouting` know only the fields of the previous plan, and held rows can be older.
- **Open.** No fix was tried, for lack of time. Plans would have to keep the removed fields, and each held row would have to identify its plan. Without the latter, a job whose join is never empty would be refused indefinitely. The documentation now says how long to keep the column.
- **Test.** `SinkBuffersUpdateTest.refusesAMissingFieldThatAnEarlierUpdateRemoved`, an expected failure.
