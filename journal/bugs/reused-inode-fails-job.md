# A reused inode is reported as a rotation

- **Found by** an independent review of the connector fixes (a model).
- **Symptom.** A followed `a.csv` with only a header is extended by write and rename, as rsync does. A new `b.csv` with the same header gets the freed inode. The job restarts once, with correct output and needless advice to run `set-position --offset earliest`. 0.2.0 does not restart.
- **Cause.** `RotationDetector.checkFiles` accepts an equal file key and header as proof of a rotation.
- **Fix.** A replacement that extends the file no longer counts. If it is a rotation, [the file's own task prevents the commit](rotation-repeats-file.md).
- **Test.** `ChangedFileTest.acceptsANewFileWithTheInodeAndHeaderOfAnExtendedOne`. It reuses the inode through a hard link.
- **Cost.** Not measured.
