# An update erased a renamed component of records that waited to be sorted

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** Three acknowledged payments were read as 0, and a balance stayed at 200 instead of 500.
- **Cause.** `StateRules` assumed that a function behind a source holds no input, but `LogTimeSorter` does.
- **Fix.** The input of any operator before the versions of a temporal join counts as stored. Added components are now also checked if the same update removes one.
- **Test.** `StateUpdateTest.refusesARenamedComponentOfRecordsThatWaitToBecomeVersions` and `checksAnAddedComponentAlsoIfAnotherIsRemoved`
- **Cost.** A renamed component of an accumulator or a held record needs `@DefaultFor` or `--allow-partial-results`, besides `--allow-dropped-state`.
