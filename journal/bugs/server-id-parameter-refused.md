# A submission refuses a parameter that the status shows

- **Found by** independent testing of c5f77139.
- **Symptom.** `job submit` refused `weir.server-id.*` as unknown.
- **Cause.** `RuntimeParameters.checkNames` lacks that prefix.
- **Open.** No fix has been tried.
- **Test.** `NeedlessFailureTest`, an expected failure.
