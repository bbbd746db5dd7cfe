# A dense start of a partition was read at 2,700 records/s

- **Found by** the reproduction of [the delete horizon's delay](delete-horizon-paces-backlog.md), which still failed after its fix. It was an unreleased regression.
- **Symptom.** Before a temporal join, 100,000 first records of one timestamp took over a minute of CPU time, and the partition had no log time meanwhile.
- **Cause.** First records that lack only the span are released at once, and that case preceded the limit of 1,000 entries. So the run grew with the first 5 s of the log, and each record visited all of it.
- **Fix.** A full run is confirmed, as in a source that holds no records.
- **Test.** `TimeJumpFilterTest.boundsTheRunOfFirstRecordsThatSpanLittleTime`.
- **Cost.** None. The first 1,000 records of a partition still visit their run.
