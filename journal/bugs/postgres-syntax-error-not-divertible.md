# `divert-record` did not divert an invalid `tsvector`, `ltree` or `hstore`

- **Found by** an independent test of the connectors (a model).
- **How it showed.** The repair was applied, and each attempt failed with the same error.
- **Cause.** These types report invalid input as a syntax error or an internal error, which did not count as a row's fault.
- **Fix.** After such an error, the writer runs only the conversion of the rows. If that fails too, a row is the cause.
- **Rejected.** Counting all of 42601 would divert every row for a trigger's syntax error.
- **Test.** `TableErrorTest.divertsAValueWhoseTypeReportsNoDataError`; `divertsNoRowForASyntaxErrorInATrigger` guards the other side.
- **Cost.** A further request after such an error.
