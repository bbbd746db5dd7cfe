# Valid times are rejects in JSON and CSV

**Found by** independent testing of c5f77139.

**Symptom.** `2027-01-04T09:15+01:00` and `2027-01-04T09:15:01+0100` were `MALFORMED` in JSON, and `2027/1/4 9:00` in CSV.

**Cause.** `Instant.parse` needs seconds and colons, and `ISO_LOCAL_TIME` an hour of two digits.

**Fix.** `IsoTimes` converts the other forms of a calendar date with an offset to the one that `Instant.parse` reads. The CSV pattern takes an hour of one digit.

**Test.** `JsonInstantTest.decodesEachFormOfATimeWithAnOffset` and `CsvTimeTest`.

**Cost.** On a shared machine, three alternating runs decoded a record with the usual form in 0.5 to 1.9 µs before and 0.9 to 1.1 µs after, which is within the noise. One with `+0100` takes 1.9 to 2.6 µs.
