# Records near the size limit end a worker

- **Found by** independent testing of 45eed0cf.
- **Symptom.** On one worker of `512m`, whose limit is 21.0 MB, the size rose in steps of 15% until the worker ran out of heap. One run each, in MB:

  | records | passed | ended the worker | ended it in release 0.4.0 |
  | --- | --- | --- | --- |
  | single, with one `ł`, to PostgreSQL | 14.1 | 16.2 | 11.6 |
  | four at once, with one `ł`, to files | 15.9 | 18.3 | not measured |
  | four at once, ASCII, to PostgreSQL | 18.1 | 20.8 | not measured |
  | four at once, ASCII, to PostgreSQL and files | 15.7 | 18.1 | 9.3 |

  A default worker passed the first case up to 61 MB.
- **Cause.** By reading, without a heap dump: the limit assumes seven copies of the encoded size. A Java string with any character beyond Latin-1 takes two bytes for each. A PostgreSQL publication holds its chunk, the row's string, the request's string and the driver's bytes, beside the copies of the task that creates the next record.
- **Open.** No fix was tried. A lower limit would refuse records that pass today. The PostgreSQL writer would have to send a row's bytes without strings, and a reservation would have to follow the decoded size.
- **Test.** `HeapLimitTest.survivesLargeRowsWithACharacterBeyondLatin1`, an expected failure.
