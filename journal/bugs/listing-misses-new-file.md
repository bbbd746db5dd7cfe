# A directory read omitted a new file, and shifted the partition numbers

- **Found by** an independent test of the connectors (a model).
- **How it showed.** Files were added to a followed directory in name order. A row was published twice, and then each attempt failed.
- **Cause.** `readdir` is no snapshot: it can return a file that was added during the read, and omit one that was added just before. A file's index in one read was its partition.
- **Fix.** If a read differs from the known files, the directory is read again, and the second result counts up to the last name of the first. A reader also lists a changed directory before a snapshot, at most every 20 ms. That shortens the time in which a name that does not sort last, which the manual forbids, can repeat rows before it fails the job.
- **Rejected.** The prefix that two reads share can omit a file that existed before both, and the watermark relies on the count.
- **Test.** `GrowingInputTest.numbersFilesWithoutAGapIfADirectoryReadOmitsOne` and `refusesASnapshotAfterAnEarlierNameWasAdded`.
- **Cost.** A second read after each change of the directory.
