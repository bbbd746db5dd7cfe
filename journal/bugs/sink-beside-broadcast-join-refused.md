# An update was refused for a sink that no longer reads a broadcast join

- **Found by** an independent review of the update fixes (a model), which had introduced it.
- **Symptom.** A keyed sink changed from `orders.union(joined)` to `orders` while records waited in the join. The update was refused, although none of them could reach that sink any more.
- **Cause.** `BroadcastSwitch` counted each edge from the source's vertex, also one that starts before the join.
- **Fix.** It requires the join among the consumer's inputs.
- **Test.** `UpdatedPathOrderTest.releasesTheBufferOfASinkThatNoLongerReadsTheJoin`.
- **Cost.** None on the data path.
