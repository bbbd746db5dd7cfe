# The manual contradicted itself

**Found by** an independent listing of the manual's promises (a model).

**Symptom.** 13 pairs of statements disagreed. Two pages named the grid JAR by its path in a checkout, and the steps for several machines named no user.

**Cause.** Summaries omitted a condition that the topic's own page had.

**Fix.** The summaries state the condition. Three concerned guarantees:

- A loading task does not exceed its credit. It grants more from a bounded reserve, so P4 stands as written.
- A checkpoint log lets output continue briefly without the store.
- Without a majority, only a running worker can end its Kafka transaction after 2 s. That a dead worker's lasts longer is [a known issue](dead-worker-transaction-stays-open.md).

**Test.** None can show a contradiction in prose. `DocumentationTest` checks the links.

**Cost.** None.
