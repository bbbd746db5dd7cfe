# Removing `@DefaultFor` zeroed the component in dormant keys

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** A key without a record between two updates had `percent=0`.
- **Cause.** Stored values are migrated at each read, with the defaults of the present class, and only a changed schema was checked.
- **Fix.** The plan has a digest of each declared default that a stored schema depends on. An update that removes or changes one is refused without `--allow-partial-results`.
- **Rejected.** Checking the whole history for defaults would refuse the jobs that once passed `--allow-partial-results`.
- **Test.** `StateUpdateTest.keepsADefaultThatStoredValuesDependOn`
- **Cost.** None.
