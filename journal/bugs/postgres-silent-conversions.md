# Accepted PostgreSQL types stored other values

- **Found by** an independent test of the connectors (a model).
- **How it showed.** JSON text in a composite's field, or in an array of a `jsonb` domain, became a JSON string. The `int` 1799000101 became the year 179900. A map lost the keys that its composite type lacked.
- **Cause.** The sink converted only top-level columns, and a check of types cannot see a map's keys or a number's digits.
- **Fix.** `RowConverter` follows each value through its type. It parses JSON objects and arrays, and refuses the row in the other two cases.
- **Rejected.** Refusing these types, or nested text that is not JSON, would stop jobs that 0.2.0 ran correctly. So a truncated nested document is still stored as a string. A `timestamp` without a time zone still ignores a string's offset, as in an `INSERT`: converting it would shift the local times that existing jobs store.
- **Test.** `StoredValueTest.parsesOnlyJsonDocumentsInNestedTypes`, `refusesAnIntThatIsNotADate` and `refusesOnlyAMapWithAKeyThatItsCompositeTypeLacks`.
- **Cost.** A further pass over the rows of a table with such a column.
