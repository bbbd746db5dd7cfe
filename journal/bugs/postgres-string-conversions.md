# A time string depended on the worker's zone, and JSON text became a JSON string

- **Found by** a review of the PostgreSQL sink (a model).
- **How it showed.** `2027-01-04 09:00` for a `timestamptz` column was another instant on a worker in Helsinki. A `String` with `{"a": 1}` for a `jsonb` column was stored as one string.
- **Cause.** The driver sets the session's zone to that of the JVM. `json_to_recordset` passes a JSON string to a `jsonb` column unparsed.
- **Fix.** Each transaction sets the zone to UTC. A `String` for a `json` or `jsonb` column is parsed, as in a plain `INSERT`. A later test found the same fault in a `List<String>` for `jsonb[]`, whose elements are now parsed too.
- **Rejected.** Parsing only the strings that are valid JSON would silently store a truncated document as a string.
- **Test.** `StoredValueTest.readsATimeWithoutAnOffsetAsUtcInAnyWorkerZone`, `parsesAStringForAJsonColumn` and `parsesTheStringsOfAListForAJsonArray`.
- **Cost.** Defaults and triggers see UTC too. A `String` that is not JSON is now a refused row in such a column.
