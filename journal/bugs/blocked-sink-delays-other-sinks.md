# A blocked sink stops the large records of other sinks

- **Found by** independent testing of 45eed0cf.
- **Symptom.** While a PostgreSQL table was locked, a file sink of the same job published a record of 12 MB after 31 s on a `1g` worker. Release 0.4.0 took 0.8 s.
- **Cause.** All publications of an attempt shared one budget of large values, and a call keeps its reservation while its destination is blocked.
- **Fix.** Each sink has a budget of that size. The record then took 0.8 s.
- **Test.** `BlockedSinkTest.leavesOtherSinksTheirBudgetWhileACallBlocks` and `LargeValueBudgetTest.limitsTheValuesOfOneSinksShards`.
- **Cost.** Several sinks can each hold a large record at once. In one run each with both sinks on `512m`, bursts of 15.7 MB passed and those of 18.1 MB [ended the worker](records-near-limit-end-worker.md), with and without the fix.
