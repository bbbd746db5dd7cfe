# A title with commas refuses a semicolon-delimited file

**Found by** independent testing of 51e6575b.

**Symptom.** `Exported on Monday, January 4, 2027` above `meter;time;energy` refused the file, which 0.4.0 read.

**Cause.** The rule for [a record with a bad cell](csv-bad-row-above-header-dropped.md) was applied at every delimiter.

**Fix.** It applies only at that of the header. A row that decodes still refuses the file at any delimiter.

**Test.** `CsvTitleTest.skipsATitleThatHasCellsOnlyAtAnotherDelimiter`.

**Cost.** A row above the header that has both another delimiter and a bad cell is a title, as in 0.4.0.
