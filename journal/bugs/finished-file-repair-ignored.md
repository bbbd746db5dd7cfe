# A rewind of a finished file was reported as applied

- **Found by** an independent test of the connectors (a model).
- **How it showed.** After an update gave a finished `readOnce` source a file of another name, the error advised `set-position --offset earliest`. Without `--partition` that was `APPLIED`, but the new file was never read.
- **Cause.** A repair of all partitions ignored the finished ones, and still exempted them from the check of their names.
- **Fix.** The repair is refused: the end of the input may have closed windows and joins, so the partition cannot be reopened. Both errors name what works: `accept-log`, or a new id for the source.
- **Test.** `FinishedFileTest.refusesToRewindAllPartitions`.
- **Cost.** Once a partition has finished, each other one needs its own rewind with `--partition`.
