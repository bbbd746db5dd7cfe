# A sorter reordered the results of an interval join

- **Found by** an independent test of the core (a model).
- **Symptom.** A keyed sink of the union of an interval join and a version function got three pairs in reverse order. 0.2.0 kept their order.
- **Cause.** Such a sink [sorts its input by log time](aggregate-version-order.md), and the log times of an interval join's results do not ascend.
- **Fix.** Behind an interval join, a sink's sorter passes the results of windows and interval joins on in stamp order. A sorted function gives its own results without an origin child stamps, so those are still sorted.
- **Still open.** A sorted stateful function takes the pairs in log time order, even if it sends no versions itself. Letting them bypass its sorter does not help: the sink sorts the function's results by log time, which then also breaks the function's emission order.
- **Test.** `SortedSinkTest`.
- **Cost.** 8 bytes for each such child stamp. The time was not measured.
- **Closed** by [a refusal](../order-refusals.md) of every sorted operator behind an interval join whose results do not become only versions.
