# A rotated file was published twice while another worker paused

- **Found by** an independent test of the connectors (a model).
- **Symptom.** `c.csv` was rotated to `c.csv.1` during a worker's pause of 1.4 s, and its 101 rows were repeated.
- **Cause.** Only the file's own task checked it, and that task had taken its snapshot. The paused task then read the new name into the same checkpoint.
- **Fix.** A task reads a new file only after its next snapshot. One checkpoint is in flight at a time, so the former owner's snapshot of the checkpoint with those rows follows the rotation, and fails. A source that regions share already waited for a commit.
- **Insufficient.** Each reader keeps the size, file key and tail checksum of all listed files, and fails at a new file that has the earlier content of a replaced one. That names both files, but misses a rotation of content that its own listings never saw.
- **Rejected.** File keys alone miss a copy and truncation, and file systems reuse them.
- **Test.** `ChangedInputTest.commitsNoRowOfAFileThatIsRotatedBetweenTwoSnapshots`, `commitsNoRowOfAFileThatIsRenamedBetweenTwoSnapshots` and `ChangedFileTest.refusesARotatedFileOfAnotherTask`
- **Cost.** With several source tasks, the first rows of a new file are published one checkpoint later. At each new file, and otherwise up to twice a second, each task gets the attributes of all files and reads 2 KiB of the changed ones.
