# A nested composite type dropped components

- **Found by** an independent test of the connectors (a model).
- **How it showed.** A record inside a record was stored as NULLs, since the fields of its composite type had other names.
- **Cause.** `TableCheck` compared only the first level, through one array or domain, and PostgreSQL ignores unknown JSON keys.
- **Fix.** It follows fields, arrays and domains to any depth, and names the path.
- **Test.** `TableErrorTest.refusesANestedCompositeTypeThatLacksAComponent`.
- **Cost.** One request for each nested record at submission.
