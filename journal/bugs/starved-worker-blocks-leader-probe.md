# A starved worker blocks the leader's probe of a directory store

- **Found by:** `benchmarks/scale` at 8388b42b and 452f5a33, and samples of the leader's kernel stacks.
- **Symptom:** while 1,000 workers deployed, the leader handed over since it did not reach the store. Twice no replica led for 15 s, and the submission failed. Those two runs left no logs, so their cause is inferred.
- **Cause:** workers and coordinators wrote their probes into one directory. The leader's probe waited for 12 s in that directory's synchronization and listing, presumably behind workers that held its locks and waited for a core.
- **Fix:** coordinators write theirs under `coordinator/replica-probes/`. No handover occurred in the next three runs.
- **Test:** `StoreProbeTest`, which checks only the separation.
- **Cost:** the probe of a coordinator id that is no longer used stays in the store, with 16 KiB. [The next limits](../next-limits.md#1000-workers) has the runs.
