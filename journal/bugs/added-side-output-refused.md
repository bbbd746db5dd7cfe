# A sink of rejects cannot gain a join's side output

- **Found by** an independent review of [an earlier fix](consumer-moves-across-join.md) (a model).
- **Symptom.** The update is refused because the sink would repeat the join's waiting records, although it has received none of them.
- **Cause.** `JoinPathRules` does not distinguish a source's rejects from its main output, since plans do not store which output an edge takes.
- **Fix.** Plans [store each input's output](side-output-hides-bypass.md). A path from a source's rejects bypasses no join of its accepted records, and an added path that replaces none is accepted.
- **Test.** `JoinBypassTest.addsASideOutputToTheSinkOfRejects`.
- **Cost.** None measured.
