# Result paths of windows reordered a function's results

- **Found by** an independent review of [result paths](flat-map-versions-stale.md) (a model). No release had it.
- **Symptom.** A `reduce` summed window results, and a second one sent the sums to a join. All 200 keys were reordered, and about 130 queries joined a stale sum.
- **Cause.** The first function took its input in stamp order. The second sorted by paths that start with the unrelated counters of different window tasks.
- **Fix.** A sorter compares the paths of records without an origin only if every stateful function before it does.
- **Not fixed.** Records that an unreleased build without paths left waiting in a temporal join can be reordered after an upgrade. The join extends their empty paths with unrelated counters, and a sink behind an interval join does not sort their timer results. The same upgrade from 0.2.0 passes. No fix was attempted, and no test has such a checkpoint.
- **Test.** `ResultPathTest`.
- **Cost.** The open case of [result paths](flat-map-versions-stale.md) now includes a function directly behind a window or an interval join.
- **Closed.** A sorter compares the path of a record without an origin only if it starts at a window or an interval join (`LogTimeSorterTest`), and a sorted sink behind an interval join is [refused](../order-refusals.md).
