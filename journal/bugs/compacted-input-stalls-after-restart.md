# A job on an intact compacted topic stopped after a restart

**Found by** an independent review of [the check for a replaced log](replaced-log-compacted.md) (a model).

**Symptom.** After `cluster stop` under load, or a broker's restart behind a backpressured job, each attempt failed with "cannot be verified" until `accept-log`. In the second case the group's offset also froze.

**Cause.** The group's offset had to cover every surviving batch, but it trails the checkpoint, and the fetches even more. Commits also waited for a validation after each connection error, which a full queue postpones.

**Fix.** An offset inside the leader epoch of the last batch suffices: a restore from a backup restarts the brokers, so two logs part only where an epoch starts. A validation no longer waits for the queue. Committing without it [overwrote a restored group](restored-group-overwritten.md).

**Test.** `CompactedLogTest.continuesIfTheGroupLagsWithinTheLastEpoch` and `resumesCommitsAfterAnErrorWithAFullQueue`.

**Cost.** One more request. A lag across a change of the leader still needs `accept-log`, since that is also what a restored cluster shows.
