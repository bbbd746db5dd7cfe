# A join keeps a row that the table never had, or no longer has

**Found by** independent testing of c5f77139.

**Symptom.** A join took Debezium's placeholder for an unchanged TOASTed column as its value. After a `TRUNCATE`, which was a reject, it kept all rows.

**Cause.** Neither event tells the table's new content. One was taken as a whole row, and the other as if it had changed nothing.

**Fix.** Both fail the job with its state, and the error names the way on. `DebeziumPlaceholders` knows the placeholder's form for each type of column, and checks only those that the row type has. A reject would leave the join with the former price. Taking the value from the row's former version fails in a compacted topic, which lacks it.

**Test.** `DebeziumJsonTest` and `RepeatedChangeTest.failsAtATruncation`.

**Cost.** Such a job stops until an operator acts. [Decoding is slower](../debezium-repeats.md#cost).
