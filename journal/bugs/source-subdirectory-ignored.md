# Files in a subdirectory of a source were ignored without a message

- **Found by** a review of the manual's limits (a model).
- **How it showed.** A job over a directory with one subdirectory for each day read only the files at the top.
- **Cause.** The listing kept regular files, and dropped all other entries.
- **Fix.** A submission or update is refused with the file's name. A running job that follows the directory reports the file as its stall cause, and reads on. Names that start with `.` or `_` stay ignored.
- **Rejected.** Reading subdirectories would renumber the partitions of existing jobs.
- **Test.** `GrowingInputTest.namesAFileInASubdirectory`.
- **Cost.** A job with an archive or its output below its input must rename that subdirectory.
