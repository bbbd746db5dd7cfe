# The simulator reported a slow task as a stall

- **Found by** seed 1241 of `backpressure`.
- **Symptom.** The job published nothing for 30 s, and had no stall cause.
- **Cause.** The test. A window task had 16 KiB of memory and accumulators of 14 kB, so it took one for each checkpoint, 11 per second throughout. The drawn input had three times the 2 MB that `CombiningJob` assumed, and its first window needed more than 30 s.
- **Fix.** In that job, the first aggregation of a reading counts as progress. Work that a rollback repeats does not, and the other jobs must publish as before.
- **Test.** The seed, whose output is exact.
