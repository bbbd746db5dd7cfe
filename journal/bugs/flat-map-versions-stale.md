# A join kept a stale version among the results of one record

- **Found by** an independent test of the core (a model).
- **Symptom.** A `flatMap` made two prices of a product from one row, which passed a join by currency and became versions. About 7,500 of 20,000 orders got the earlier price, and the copies in two regions disagreed. A `reduce` before the join did not help.
- **Cause.** The results of one record share its log time, origin and offset, so `VersionSegment` and `LogTimeSorter` took them in the order of arrival, which the shuffle changed.
- **Fix.** Where results can reach versions or a sorted function on different channels, each task appends a sequence number to the record's `ResultPath`. Both compare it after the offset. A flag in the record's length and a tag in the stored version mark the path, so earlier data reads as having an empty one.
- **Rejected.** A refusal would stop correct jobs whose `flatMap` emits one version for each key. Stamps are shared by the results of a stateless function, and updates replace them.
- **Still open.** A sorter behind a function with timers, or behind [one that ignored paths](window-paths-reorder-function.md), ignores the paths of records without an origin. The results of a stateless function then tie on their stamp. Comparing those paths orders them, but puts a timer's result before the earlier result of a window's record with the same log time, which is worse. Left to try: break the ties of stamps by path in `MergeBuffer` and `ReorderBuffer`.
- **Test.** `ResultPathTest`.
- **Cost.** On those routes, 8 bytes and 16 more per task for each record and stored version, and an allocation per result. The time was not measured.
- **Closed** by [a refusal](../order-refusals.md) of the open case, which names the `reduce` that keeps the order.
