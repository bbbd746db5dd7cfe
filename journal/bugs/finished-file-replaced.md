# An update accepted another file for a finished source

- **Found by** an independent test of the connectors (a model).
- **How it showed.** An update from `2026/tariffs.csv` to `2027/tariffs.csv` succeeded, and later readings were still joined with the former prices. So did an update after a rewrite of the file.
- **Cause.** Checkpoints stored only the name of a finished file.
- **Fix.** They also store its fingerprint, and each restore but [a recovery](rewritten-file-blocks-recovery.md) checks it with `SourceReader.checkFinishedLog`. Other content fails the job, and so does a longer file at another path. A checkpoint of an earlier release has no fingerprint, and adopts the file that its first restore finds.
- **Open.** No fix is possible for a file that was replaced before that restore. The checkpoint has only its name and end offset, which fit any file of at least that size. The expected failure is `ChangedInputTest.failsAtAFinishedFileThatWasReplacedBeforeTheUpgrade`.
- **Test.** `FinishedFileTest.failsAtEachRewriteUntilItIsAccepted` and `failsAtALongerFileOfAnotherPath`.
- **Cost.** The check reads the last 4 KiB of each finished file. It reads the whole file to adopt it, or if its path, size or modification time has changed.
- **Closed** by [the rule for missing evidence](../update-evidence.md): only `accept-log` adopts a finished file without a fingerprint. The test is `ChangedInputTest.needsARepairForAFinishedFileWithoutAFingerprint`.
