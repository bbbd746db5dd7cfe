# The index of a lagging join exceeds its records

- **Found by** independent testing with Kafka and S3, before release 0.5.0.
- **Symptom.** The versions of a join lagged by 5 minutes, with 16 tasks on two workers of `256m` and 0.28 MB/s of input. At ten checkpoints per second the store received 2.7 to 3.0 MB/s, against 1.0 to 1.1 MB/s without the lag. That is six to seven times the bytes that start to wait, and the aim is three. The output was exact.
- **Cause.** Each checkpoint lists each waiting chunk, at about 30 bytes, and `WaitingRecords` gives a task with little memory small chunks, here of 32 KiB. The index thus grows with the lag and with the rate of checkpoints. The records before a chunk's released ones were also written again.
- **Fixed part.** No format changes.
  - Small chunks are combined once to 256 KiB, from memory or the local disk. `CombiningRule` omits that third write where the index entries would cost less, as under a lag of 30 s.
  - A pass splits such a chunk into parts of doubling sizes, which share its stored bytes. The writers thus stay small.
  - The records before the released ones share the stored bytes too, if they are contiguous.
- **Measured.** One run each, on four cores of a shared machine whose load decided the rate of checkpoints. The output was exact in all but the second, which was ended early.

  | build | checkpoints/s | MB/s to the store | multiple of the input, beyond the first row |
  | --- | --- | --- | --- |
  | no lag | 24 | 1.15 | |
  | before | 10 | 2.75 | 5.8 |
  | combining always | 18 | 2.88 | 6.2 |
  | and sharing the records before the released ones | 18 | 2.63 | 5.3 |
  | and `CombiningRule` | 14 | 2.51 | 4.9 |

  In the fourth run, counters showed 0.34 MB/s for the tails, 0.28 for sealing, 0.29 for combining, 0.07 for remainders, and about 1,000 index entries in each checkpoint. The waiting 83 MB are 2,500 small chunks.
- **Open.** The aim is still missed: three writes leave nothing for the index. With two writes, the unmerged tails take the entries instead, and the calculated optimum is 3.4 times the input at chunks of 128 KiB. A checkpoint would have to refer to a stored list of locations, which needs a new format. A longer checkpoint interval lowers the rate.
- **Test.** `WaitingRecordsTest`, and `LaggingInputTest`, which passes for 5 minutes at its rate and has the expected failure for three hours.
- **Cost.** Combined records are written once more. A task keeps up to 320 KiB of stored chunks on its disk, and holds twice that in the heap while it combines or splits. In these runs it read 1.8 to 3.0 MB/s from the store, against 0.7 to 1.6 MB/s. The CPU time was not measured.
