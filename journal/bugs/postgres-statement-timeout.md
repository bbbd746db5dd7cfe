# A `statement_timeout` stopped the PostgreSQL sink for good

- **Found by** an independent test of the connectors (a model).
- **How it showed.** With a timeout of 3 s and a trigger of 1 ms for each row, at most 273 of 40,000 rows arrived.
- **Cause.** A chunk was always one statement, and the retry repeated it unchanged.
- **Fix.** After a cancelled statement or a lost connection, the shard's statements have a quarter of the rows (`StatementLimit`). A chunk's statements stay in one transaction with its progress. The limit doubles after a commit whose pace was far within the timeout.
- **Test.** `TableErrorTest.shrinksItsStatementsUntilTheyMeetTheTimeout`.
- **Cost.** A split chunk takes a round trip for each statement, during which a paused worker can hold its locks for 30 s.
