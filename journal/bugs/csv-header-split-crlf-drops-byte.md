# A followed CSV file lost a byte if its header's CR and LF arrived separately

- **Found by** an independent test of the connectors (a model), with a writer of random chunks.
- **How it showed.** The value 725 was published as 25, or the attempt failed with an index error.
- **Cause.** The header is parsed again while the file's start grows. It was then one byte longer, which moved the next offset, and the length of a block that already had that LF was added to it.
- **Fix.** The next offset is the block's own offset plus its length.
- **Test.** `AmbiguousCsvTest.followsAFileWhateverItsWritesAre` divides a file at every pair of offsets.
- **Cost.** None.
