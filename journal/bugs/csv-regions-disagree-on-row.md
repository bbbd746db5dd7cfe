# A CSV row reached neither the output nor the rejects

- **Found by** an independent test of the connectors (a model). It was a regression of the conventions that the parser infers from a file's first 200 rows.
- **Symptom.** The rejects had their own region, and the main region was paused for 1 s. The first accepted `1.234`. The second read it together with a later `2,5`, and rejected it.
- **Cause.** The sample of a followed file had whichever rows existed at the reading, also later ones.
- **Fix.** The runtime tells the reader of a shared source, which then decodes each sampled row as if the file ended after it.
- **Rejected.** Doing so for each followed file. A single copy decides a row once, and later rows let it reject more ambiguous values.
- **Failed attempt.** The first row was its own majority, so `Smith,John,Berlin,` was accepted with shifted values, as an independent review (a model) showed. It is now judged like the only row of a complete file.
- **Open.** A valid first row of that shape is a reject. No copy can tell the two apart when it reads that row alone, and all must agree. `readsAFirstRowOfTextThatEndsInADelimiter` is the expected failure.
- **Test.** `SharedCsvTest`, whose four seeds all fail without the fix.
- **Cost.** Up to 200 more parsers for each shared file. In such a file, `1.234` before the first decimal comma is read as a fraction, as in 0.2.0.
- **Closed** by [the CSV rules](../csv-rules.md), which replace the fix and its tests: no decision samples later rows, so all copies agree. `withTrailingDelimiter()` reads such a first row.
