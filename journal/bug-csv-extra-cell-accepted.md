# A CSV row with an extra cell was misread if its last value was empty

- **Found by** an independent test of the connectors (a model).
- **How it showed.** `Turku,1,234.50,` under `shop,amount,note` became the amount 1 and the note `234.50`.
- **Cause.** Empty cells at a row's end were always ignored, for files whose rows end in a delimiter.
- **Fix.** If the last column may be empty, a row may have only as many cells as most of the file's first 200 rows, or the header. A file's only row still counts as ending in a delimiter, since nothing tells the two readings apart.
- **Rejected.** Taking the first row's count fails if that row is the malformed one.
- **Test.** `AmbiguousCsvTest.rejectsARowWithMoreCellsThanTheOthers` and `followsAFileWhoseRowsAllEndInADelimiter`.
- **Cost.** In such a file, single rows with a further delimiter at their end are now rejects. The first 128 KiB of a followed file are parsed again when they grow.
