# Many followed files exhaust the heap

- **Found by** independent testing of c5f77139.
- **Symptom.** 5,000 small CSV files ended a worker of `128m`, and 40,000 one of `256m`.
- **Cause.** Each followed file kept its parser, a tail of 4 KiB and the row queue of its largest block. Since a partition's first time needs four records that span 5 s, a file without event time also kept the times of up to 1,000 records: 850,000 in a histogram at 3,400 files.
- **Fix.** A file reads its tail again when it continues, and checks it. Parsers share half of the task's memory. A source without any time confirms no jumps.
  `FollowedFileBudget` limits what remains, so that a submission is refused or the job fails.
- **Measured.** With 20,000 files and two readers, the live heap grew by 46 MB: about 450 bytes for each file in each reader, with paths of 45 characters, and 1,400 in its own task.
- **Failed attempt.** Limiting a listing only by its own size admitted 40,000 files on `256m`. The readers refused them, and the worker still ended in one of two runs. The limit is now what one worker can follow, however many there are.
- **Test.** `ManyFilesTest` and `HeapLimitTest`.
- **Cost.** One more read of 4 KiB for each block. A file whose parser was released reads its first block again.
  On a shared machine, 1.25 million rows in 20 files took 7.6 and 7.8 s including the set-up, against 8.5 and 7.9 s in release 0.4.0.
- **Not covered.** The files of `readOnce` are limited only by their count.
