# A table that refuses every row passed the submission

- **Found by** an independent test of the connectors (a model).
- **How it showed.** A missing sequence privilege and a deferrable key failed only after the first commit. The same held for a `long` in a `date` column.
- **Cause.** The check ran only `EXPLAIN`, and PostgreSQL checks these when it inserts a row.
- **Fix.** `TableCheck` reads them from the catalog, together with an omitted `NOT NULL` column, plans a claim of the progress, and converts a sample of each component's type, also inside composite types. It also refuses a composite type that lacks a component of its record, whose value PostgreSQL would drop. SQLSTATE 55000 is retried only for a connection, which a database refuses with it during maintenance.
- **Rejected.** Inserting a sample and rolling back would run triggers and advance sequences.
- **Test.** `TableErrorTest.refusesATableThatCannotKeepAnyRow`; `acceptsATableThatKeepsTheRows` guards the other side.
- **Cost.** One request for each column at submission. Privileges that a trigger needs are still unchecked.
