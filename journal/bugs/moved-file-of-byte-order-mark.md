# A finished file of only a byte order mark failed after a move

- **Found by** an independent review of [an earlier fix](finished-file-replaced.md) (a model), which introduced it.
- **Symptom.** An update to a moved directory stopped the job, although its files were unchanged.
- **Cause.** Such a file finishes at offset 0, so its 3 bytes counted as further content.
- **Fix.** Only bytes after the mark count.
- **Test.** `MovedFileTest.countsNoByteOrderMarkAsUnreadContent`.
- **Cost.** Not measured; it runs only in a restore.
