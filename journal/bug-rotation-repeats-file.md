# A rotated file was published twice while another worker paused

- **Found by** an independent test of the connectors (a model).
- **Symptom.** `c.csv` was rotated to `c.csv.1` during a worker's pause of 1.4 s, and its 101 rows were repeated.
- **Cause.** Only the file's own task checked it, and that task had taken its snapshot. The paused task then read the new name into the same checkpoint.
- **Fix.** Each reader keeps the size, file key and tail checksum of all listed files. It fails before it opens a new file that has the earlier content of a replaced one.
- **Rejected.** File keys alone miss a copy and truncation, and file systems reuse them.
- **Limit.** A reader compares only with its own listings. A rotation before its first one, or a copy and truncation of a file that had no row at its last one, is left to the file's own task. To that reader, it looks like a new file after an empty one. A fix must compare the tasks' snapshots before the commit, or delay a new file until a later checkpoint has committed, and was not attempted. The expected failures are `refusesAFileThatWasRotatedBeforeTheFirstListing` and `refusesTheCopyOfATruncatedFileThatWasEmptyAtTheLastListing` in `ChangedFileTest`.
- **Test.** `ChangedFileTest.refusesARotatedFileOfAnotherTask`
- **Cost.** At each new file, and otherwise up to twice a second, each task gets the attributes of all files and reads 2 KiB of the changed ones.
