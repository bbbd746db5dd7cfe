# A node with a fast clock deleted other nodes' unfinished writes

- **Found by** an independent test, by reading (a model).
- **Symptom.** A listing deleted a temporary file that the file system had dated over 10 minutes before the node's clock, which fails that write.
- **Cause.** The age compared two clocks.
- **Fix.** The file must also be that much older than its directory's last change.
- **Test.** `DirectoryStoreTest.keepsATemporaryFileOfAFileSystemWhoseClockIsBehind`.
- **Cost.** An abandoned file stays until its directory changes again.
