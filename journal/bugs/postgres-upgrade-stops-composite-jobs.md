# The upgrade stopped jobs that write composite types

- **Found by** an independent review of the fix for nested PostgreSQL types (a model).
- **How it showed.** A job of 0.2.0 stopped at the text `{"a":"\u0000"}` for a nested `json` field. The refusal of a value without a field, and the parsing of nested documents, had no upgrade step.
- **Cause.** A valid document was inlined in the rows' JSON, where PostgreSQL refuses an escaped NUL or a lone surrogate. `jsonb` also refuses a number beyond `numeric`.
- **Fix.** Such a document stays a JSON string, as in 0.2.0. The changelog has the steps for the deliberate changes.
- **Rejected.** Undoing those two changes would drop values silently again, and store documents as strings.
- **Test.** `StoredValueTest.parsesOnlyJsonDocumentsInNestedTypes` compares each case with the server's own parser.
- **Cost.** A further pass over each nested document.
