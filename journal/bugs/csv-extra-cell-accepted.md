# A CSV row with an extra cell was misread if its last value was empty

- **Found by** an independent test of the connectors (a model).
- **How it showed.** `Turku,1,234.50,` under `shop,amount,note` became the amount 1 and the note `234.50`.
- **Cause.** Empty cells at a row's end were always ignored, for files whose rows end in a delimiter.
- **Fix.** If the last column may be empty, a row may have only as many cells as most of the file's first 200 rows, or the header.
  That count alone accepted a file's only row, and a file in which most rows had the mistake. So it applies only if one of those rows has no second reading: `Oslo,1.5,paid,` is no record when two cells are joined, and `Turku,1,234.50,` is.
  Any two text cells can be joined, so for several rows, and in a followed file, only a number counts as a second reading. Otherwise no file of strings could end its rows in a delimiter.
  Text also counts if a space and a letter follow one delimiter and no space follows another, as in `name,Smith, John,`.
- **No fix is possible** for `name,Smith,John,`. It has the shape of a valid row that ends in a delimiter, so no rule can accept one and reject the other. The expected failure is `rejectsAFollowedFirstRowWithAnUnquotedDelimiterWithoutASpace`.
- **Rejected.** Taking the first row's count fails if that row is the malformed one.
- **Test.** `AmbiguousCsvTest.rejectsARowWithMoreCellsThanTheOthers`, `rejectsAnOnlyRowWithMoreCellsThanTheHeader`, `rejectsRowsThatAnUnquotedDelimiterExplains`, `rejectsRowsWithAnUnquotedDelimiterBeforeASpace` and `followsAFileWhoseRowsAllEndInADelimiter`.
- **Cost.** In such a file, single rows with a further delimiter at their end are now rejects, and so are all of them if each has a second reading. A delimiter at the header's end resolves that. The first 128 KiB of a followed file are parsed again when they grow.
- **Closed** by [the CSV rules](../csv-rules.md), which replace the fix and its tests: a row has the header's cell count, unless `withTrailingDelimiter()` is declared.
