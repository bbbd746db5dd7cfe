# An update moved a part of a consumer's input across a join

- **Found by** an independent review of the update rules (a model).
- **Symptom.** A sink's input changed from `joined` to `joined.filter(even).union(input.filter(odd))`. It got 189 of 200 rows, and 211 after the reverse change.
- **Cause.** `JoinPathRules` compared only the number of paths from the join, which stayed 1.
- **Fix.** It also refuses a change in the number of bypasses together with a change of the operators on such a path.
- **Test.** `JoinBypassTest.refusesToMoveAPartOfASinksInput`.
- **Cost.** Two such changes that are unrelated need two updates, or `--allow-dropped-state`.
- **Open.** If two branches only exchange their filters' predicates, the plan is unchanged, and so no rule can tell that from a corrected function. The stored records do not help: those that the bypass has passed are already published, and only the former predicate says which those are. Exact output thus needs the former code, which a savepoint lacks. A refusal would need to know that a predicate's results change, which is undecidable, or cover every change of such a job's code, which [applies to the records that follow](../../docs/operations/updates.md#operators-and-state). No fix was run. `JoinBypassTest.refusesToExchangeTheFiltersOfTwoBranches` is expected to fail.
- **Closed** by [the rule for missing evidence](../update-evidence.md): any change of code is refused while records wait in a bypassed join. The test is `JoinPathUpdateTest.exchangesTheFiltersOfTwoBranchesOnlyWhileNoRecordWaits`.
