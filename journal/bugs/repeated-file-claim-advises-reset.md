# A repeated claim of a file sink advised a needless reset

- **Found by** independent testing of c5f77139, once.
- **Symptom.** After two claims had collided, an attempt failed with the advice to run `reset-sink`.
- **Cause.** With two files of one job, the claim paired the highest attempt with the metadata of the file that was furthest ahead. Its own attempt with other chunk ids looks like a copy of the cluster.
- **Fix.** The progress keeps its file's attempt, unless a later attempt fences the claim. Files of the claim's own attempt are checked with their own metadata.
- **Test.** `FileSinkTest.pairsEachAttemptWithItsOwnMetadata` builds the two files. The race itself was not repeated.
- **Cost.** No further I/O.
