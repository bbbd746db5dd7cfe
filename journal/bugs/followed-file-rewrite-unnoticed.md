# A rewrite of a large followed file went unnoticed if the file also grew

- **Found by** a review of the manual's limits (a model).
- **How it showed.** A byte was changed more than 4 KiB before the read position of a file above 256 KiB, and a line was appended. The job went on until its next restore.
- **Cause.** Reading the whole prefix at each append would take quadratic time, so only its tail was compared.
- **Fix.** After growth the reader makes a further pass over the prefix, which later changes do not restart. It has 2% of the reader's time, of which 20 ms can be saved up, and runs before new lines are read while that lasts.
- **Test.** `GrowingInputTest.findsARewrittenByteFarBeforeTheEndOfAGrownFile`.
- **Cost.** Up to 2% of a source task's time. Lines that are appended to a large file can be published before the pass reaches the changed byte: no check can precede each append without reading the file each time.
