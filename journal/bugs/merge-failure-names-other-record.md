# A failed merge names another record

- **Found by** independent testing of c5f77139.
- **Symptom.** When one meter's sum overflowed, the status named a valid reading of another meter, which `skip-record` then dropped.
- **Cause.** The key cache passed an entry on under the position of the record that evicted it. The combiner's flush also failed under whichever record was current.
- **Fix.** An entry of one record keeps its position, also on its way to the window's task. An entry of several records has none. Naming its first or last record was rejected, since either can be valid.
- **Test.** `FailurePositionTest`.
- **Cost.** 24 KiB for each cache, two stores for a miss and one comparison for a hit. On a shared machine, three alternating runs of the cache alone took 18.5 to 20.7 ns for each record before and 13.2 to 21.1 ns after with 100 keys, and 38.0 to 44.0 and 37.7 to 45.6 ns with 3,000. The noise exceeds any difference.
- **Limit.** A merge has two operands, and the status names the added one. If a checkpoint has emptied the combiner just before the faulty reading, that reading starts a new entry, and the next one of the same meter is named. A sequential sum does the same for a window's first record.

## The record in process can be valid too

- **Found by** independent testing of that fix.
- **Symptom.** If the faulty reading came first, the status named the next reading of its meter. After `skip-record` it named the one after that.
- **Cause.** A merge has two operands, and nothing shows which one is wrong: `10 + Long.MAX_VALUE` fails in either order.
- **Fix.** Every call of a merge function throws its failure as a `MergeException`: in the key caches, the combiner, the windows and the running `aggregate` and `reduce`. Its report has no `input_position`, and says that the record is unknown. The message keeps the position only to identify the key.
- **Rejected.** One wrapper around the function: all jobs would share its call site, which the class copies exist to avoid.
- **Test.** `MergeFailureTest`, with seven kinds of aggregation.
- **Cost.** The status no longer names a faulty record that happens to be the later operand. `benchmarks/workloads/shuffle/run` with 3 million readings/s of 20,000 meters took 1,001, 771 and 1,069 ms/s, and 984, 1,003 and 1,072 with 0.4.0, on a shared machine.
