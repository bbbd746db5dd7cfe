# A change in a compressed MySQL transaction is dropped as a repetition

**Found by** independent testing of 071965ce.

**Symptom.** A join kept the price of an `INSERT` for good, although an `UPDATE` in the same transaction had replaced it. The events were written as Debezium's source code forms them, and not by Debezium.

**Cause.** With `binlog_transaction_compression`, all events of a transaction have one `pos`, and `row` restarts in each statement. The filter ordered by both. MariaDB 11.4 logs no position for rows at all.

**Fix.** `row` is no part of a position, and an event whose `pos` is not positive has none.

**Test.** `RecentChangesTest.acceptsEachChangeOfARowWithoutItsOwnBinlogPosition`.

**Cost.** [Repetitions of such events](debezium-repeated-event.md) pass, as they did in 0.4.0.
