# A view that only read an unlogged table was refused

- **Found by** an independent test of the connectors (a model).
- **How it showed.** A view over a logged table had an unlogged one in its `WHERE` clause. The submission claimed that a crash would remove published rows.
- **Cause.** The [check of durability](postgres-unlogged-table.md) followed every dependency of the view.
- **Fix.** It follows only the relation in the view's `FROM` clause, which it takes from the stored parse tree, and the relations of its other rules. If the tree has another format, it follows all dependencies.
- **Test.** `TableErrorTest.acceptsATableThatKeepsTheRows`.
- **Cost.** Each transaction on a view searches the view's parse tree.
