# A failed merge names another record

- **Found by** independent testing of c5f77139.
- **Symptom.** When one meter's sum overflowed, the status named a valid reading of another meter, which `skip-record` then dropped.
- **Cause.** The key cache passed an entry on under the position of the record that evicted it. The combiner's flush also failed under whichever record was current.
- **Fix.** An entry of one record keeps its position, also on its way to the window's task. An entry of several records has none. Naming its first or last record was rejected, since either can be valid.
- **Test.** `FailurePositionTest`.
- **Cost.** 24 KiB for each cache, two stores for a miss and one comparison for a hit.
- **Limit.** A merge has two operands, and the status names the added one. If a checkpoint has emptied the combiner just before the faulty reading, that reading starts a new entry, and the next one of the same meter is named. A sequential sum does the same for a window's first record.
