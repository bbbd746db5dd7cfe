# A trial restore to a staging destination reports lost output

**Found by** an independent review of the sink progress fixes (a model).

**Symptom.** A job ran against a staging database, and then in production. Production's savepoint, restored to staging with `--allow-repeated-output`, stopped with "progress has gone back".

**Cause.** `ProgressCheck.checkSavepointOutput` took any earlier job's progress for a backup of the savepoint's destination.
