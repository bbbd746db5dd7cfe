# An `int` for a `time` column is stored as another time

**Found by** independent testing of c5f77139.

**Symptom.** 1530, which is 00:15:30, was stored as 15:30:00, and other times before 10:00:00 failed the job. Likewise, the date 201012 became 2020-10-12.

**Cause.** The number reached PostgreSQL without leading zeros, and its parser guesses the fields from the number of digits.

**Fix.** `RowConverter` passes a time with exactly 6 digits and a date with 7 or 8, also in arrays, domains and composite types. Any other number is a refused row. Shorter dates are not padded, since a count of days such as 20822 would then pass as a date in the year 2.

**Test.** `RandomTimeTest` compares random values with PostgreSQL's `make_time` and `make_date`.

**Cost.** Rows of a table with a `time` column pass `RowConverter`, as those with a date do.
