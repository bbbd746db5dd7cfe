# The rows below a CSV header with a number as a name were misread

- **Found by** a review of 6c3dc68c, and reproduced on a cluster. No release had it.
- **Symptom.** Below `shop,count,amount`, the further header `shop,2027,Total` was one reject, and its rows were published with the first layout.
- **Cause.** A row with one column name and a valid number counted as a malformed record.
- **Fix.** That rule is withdrawn, since no narrower one tells the two apart.
- **Test.** `AmbiguousCsvTest.stopsAtAFurtherHeaderWithANumberAsAName`.
- **Cost.** [Such a malformed record stops the job](csv-malformed-row-with-name-stops-job.md), as in 0.4.0.
