# After `skip-record` in one region, an update stopped all output for 60 s

- **Found by** an independent test of operations (a model).
- **Symptom.** One region skipped a partition's last record, which another had read. An update paused both for 55 s although further records arrived, and was refused for "unequal offsets".
- **Cause.** The copies had equal offsets and different log times. `CutSearch` waited for equal times, while its offset limits held back the records that would equalize them.
- **Fix.** After 5 s in that state, the regions continue, and the search restarts once their reports no longer show it. If no later record arrives within 60 s, the refusal names the log times. Accepting them would be wrong: a window could close under the old code in one region and under the new code in another.
- **Test.** `RegionHaltTest.readsOnUntilACopyThatSkippedARecordHasTheSameLogTime`.
- **Cost.** Such a cut still pauses the sources for 5 s.
