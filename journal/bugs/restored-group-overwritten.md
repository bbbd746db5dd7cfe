# A running job overwrote a restored group's offset

**Found by** an independent review of [the fix for a stalled job](compacted-input-stalls-after-restart.md) (a model).

**Symptom.** Kafka was restored to offset 50 under a job at offset 100, which committed 100 again. Once the log was written again and compacted, the job continued without a repair and skipped 49 records.

**Cause.** That fix let commits continue after a connection error, before the next validation. The validation then took the committed offset as evidence.
It also accepted any offset inside the last leader epoch, so a group whose backup was one offset later than its log's passed.

**Fix.** Commits wait for the validation after each error again. So that a full queue does not freeze them, a validation is fetched regardless of it, with 1 KiB or one batch.
A reader that does not fetch gets no error, so a decrease of the group's offset also requires a validation.
The identity stores an offset that the group had reached. A group below it was set back rather than lagging, and must cover every surviving batch.

**Test.** `CompactedLogTest.withholdsCommitsAfterAnError`, `resumesCommitsAfterAnErrorWithAFullQueue`, `validatesBeforeItOverwritesADecreasedOffset` and `refusesAGroupThatWasSetBackWithinTheLastEpoch`.
The first two replace `keepsCommittingAValidatedPositionAfterAnError`, which asserted the cause.

**Cost.** One more number in each identity, and one small fetch for each partition after an error. An offset is not committed while its partition's fetches fail.
