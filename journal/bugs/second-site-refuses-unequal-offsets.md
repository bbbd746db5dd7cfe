# The manual's recovery was refused for a job with a lagging region

- **Found by** independent testing of the steps in `docs/operations/disaster-recovery.md`.
- **Symptom.** Step 4, with the second site's addresses, was refused: "the savepoint's regions are at unequal offsets".
- **Cause.** A scheduled savepoint awaits a cut for 15 s and then does without, and Weir cannot tell an address from a parameter that changes results. The refusal is right, but the manual did not give its option.
- **Fix.** The step names `--allow-unequal-offsets` and `--allow-partial-results=ID:code`, and when they lose nothing. Failing such a savepoint instead would leave a job with a lagging region without backups.
- **Test.** None, since only the manual has changed. The steps were repeated on two clusters with the first option.
- **Cost.** None.
