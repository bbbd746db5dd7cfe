# A number in an interval column was read as seconds

- **Found by** a review of the PostgreSQL sink's code (a model).
- **How it showed.** The sink accepted a `long` for an `interval` column. Weir's times are milliseconds and PostgreSQL reads a bare number as seconds, so a duration was stored 1,000 times too long, without an error.
- **Cause.** The check at submission only asked whether the column's type parses a sample value.
- **Fix.** It refuses a number for an `interval`, also in an array, a domain or a composite type, unless the type names its unit. Reading the number as milliseconds would silently change the rows of jobs that write seconds.
- **Test.** `TableErrorTest.refusesANumberForAnIntervalWithoutAUnit`.
- **Cost.** One query for each numeric column at planning. A job that writes seconds needs an `ALTER TABLE` before its next update.
- **A domain with a unit,** such as one over `interval second`, was refused at first. An independent review (a model) found that, and `TableErrorTest.acceptsANumberForADomainOfAnIntervalWithAUnit` covers it.
