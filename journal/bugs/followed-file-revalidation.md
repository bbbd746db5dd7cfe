# A large followed file that only grew was no longer read

- **Found by** an independent test of the connectors (a model).
- **How it showed.** With 1 GiB and 2,000 appended lines a second, output stopped for up to 52 s, and the worker read over 150 GiB.
- **Cause.** Linux sets the modification time before the size. A new time with the old size counted as a rewrite, and restarted the validation from offset 0, also during a validation.
- **Fix.** A change to the same file never restarts a pass. Reading waits for the pass only until the file grows; from then on it is the rate-limited pass of [the check for rewrites](followed-file-rewrite-unnoticed.md).
- **Rejected.** Ignoring a change with an equal size misses a rewrite in place.
- **Test.** `GrowingInputTest.readsOnOnceAFileGrowsAfterItsTimeHasChanged`.
- **Cost.** None beyond that pass.
