# A submission refuses a parameter that the status shows

- **Found by** independent testing of c5f77139.
- **Symptom.** `job submit` refused `weir.server-id.*` as unknown.
- **Cause.** `RuntimeParameters.checkNames` lacks that prefix.
- **Fix.** Such a name is accepted without a warning. Its value counts as a stored id, so a job that is submitted with another job's parameters refuses another cluster at that address.
- **Test.** `NeedlessFailureTest.acceptsAParameterThatTheStatusShows`.
- **Cost.** None.
