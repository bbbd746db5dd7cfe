# Distant timestamps were rounded in PostgreSQL

- **Found by** an independent test of the connectors (a model).
- **How it showed.** `9999-12-31 23:59:59.999` was stored as `23:59:59.999008`.
- **Cause.** PostgreSQL multiplies an interval as `float8` microseconds, which is inexact after about 2,000 years.
- **Fix.** Days and the remaining milliseconds are added separately. The conversion now also covers a domain over a timestamp.
- **Test.** `StoredValueTest.storesEpochMillisExactly`, with 504 instants from year 1 to 9999.
- **Cost.** None measured.
