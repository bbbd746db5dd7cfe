# A join kept a stale version of a window's results

- **Found by** an independent test of the core (a model).
- **Symptom.** A window function emitted several prices of a product, which passed a join with another key and became versions. About 690 of 1,000 orders did not get the last price.
- **Cause.** Those results had one log time and no offset, so the last to arrive took effect. The tasks in between changed their order.
- **Fix.** A window or interval join whose results become versions numbers them in the offset field (`ResultSequencer`). Only the versions compare those numbers; reorder buffers, sorters and functions still see the offset -1.
- **Rejected.** Refusing such a graph, as behind a stateful function: it would stop correct jobs whose windows emit one result for each key.
- **Test.** `WindowVersionsTest`. 6 of its 12 seeds fail without the fix.
- **Cost.** Numbering each such result; not measured.
