# Concurrent reads of large versions exhausted the heap

- **Found by** `LargeVersionHeapTest`, after [a partition's first time needed four records](../one-jump-threshold.md).
- **Symptom.** A `512m` worker with 2 threads and 16 join tasks ended in most runs with versions of 10 MB.
- **Cause.** The held records were not it: they have a few bytes. The versions' partition got its log time only at its end, so all tasks began their lookups at once.
  Each read overran, and the scheduler added a thread for the next task. Two heap dumps had 11 threads in such a read, 8 buffers of 10 MB, and 5 or 6 decoded versions of earlier lookups.
  The scheduler's limit on large actions is a timing rule: it covers an action only after its allocation, and only for 1 s.
  Senders had the same fault: on a saturated machine, a grant made 35 threads of a default worker read and split their spilled records of 16 MB at once.
- **Fix.** `LargeValueBudget`: an action reserves a value above 256 KiB before it reads a version, joins a record's fragments or reads a spilled frame or a join's waiting records. One attempt's reservations on a worker total an eighth of the heap.
  The budget is not shared between jobs, since a blocked function of one would stop the others. A lookup also no longer retains the task's previous large version.
- **Failed attempt.** With only the reservations of a join and a receiver, the test still failed in 1 of 5 runs. No dump was taken; waiting tasks retained their previous versions then.
- **Rejected.** A longer limit in the scheduler still depends on timing, and lets long functions starve other jobs.
- **Test.** `LargeVersionHeapTest` with its original job, and `LargeValueBudgetTest`.
- **Cost.** A `512m` worker processes two values of 10 MB of one job at a time, also if its function blocks. A waiting task handles no marker. Each action reads one more thread-local value; not timed.
- **Not covered.** Large values of other state, and those that a function creates, have only the scheduler's limit. A broadcast join holds the versions of a whole batch of lookups.
- **Senders.** 64 senders of 16 MB records still ended a default worker in 1 of 2 runs, at a load average above 150. A task cannot wait once its record exists. It now reserves the size of its previous large record before a slice, and [holds two copies instead of four](large-records-end-workers.md).
  Making new actions wait while the budget is overdrawn was rejected: all would then start at once, without a reservation.
