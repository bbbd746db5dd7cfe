# A finished job's last output never became visible

**Found by** an independent test of the Kafka connector (a model).

**Symptom.** An output partition had no leader at a bounded job's last commit, so Kafka skipped the marker. The job was `FINISHED`, and consumers read 0 of 100 records.

**Cause.** Markers were checked a second after the last publication, and the job ended before that. A stop or a cancellation did too.

**Fix.** At the end of its input, and when a request waits for its output, a shard calls `confirmPublication` at once, and counts as published only after that has succeeded.
That includes [what an earlier attempt has left unconfirmed](cancel-after-recovery-hides-output.md).

**Test.** `PublicationConfirmationTest`.

**Cost.** A stop, update or savepoint waits for the markers of the last transaction. While they cannot be written, the output counts as unpublished.
