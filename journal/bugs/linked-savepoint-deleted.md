# `--pin` confirmed a savepoint without state

- **Found by** an independent test of operations (a model).
- **Symptom.** A job's linked savepoint was deleted. `savepoint create --pin` then succeeded, and its restore lacked the state files.
- **Cause.** A pin protects the job's own files, so only the checkpoint objects were checked. Nothing protects linked files.
- **Fix.** For a job with a link, `--pin` checks that every file of the checkpoint exists, and is otherwise refused with the missing name.
- **Test.** `LinkedSavepointTest`.
- **Cost.** For a linked job, `--pin` reads the manifests and lists the files, so its time grows with their number.
