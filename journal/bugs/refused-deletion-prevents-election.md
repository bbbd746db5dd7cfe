# No coordinator could lead while the store refused deletions

- **Found by** an independent test of the coordinator (a model).
- **Symptom.** A job was submitted while the store refused deletions. After the next election, each leadership period ended at once, and nothing committed.
- **Cause.** The submission's [reservation](late-submission-duplicates-output.md) remained, and a new leader deleted it as a step of its adoption.
- **Fix.** The leader deletes the reservations in the background once it is ready. One that remains has no effect, since its job has a record.
- **Test.** `FailedCleanupTest`, whose store now has a reservation.
- **Cost.** None.
