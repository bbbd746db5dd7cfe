# The index of a lagging join exceeds its records

- **Found by** independent testing with Kafka and S3, before release 0.5.0.
- **Symptom.** The versions of a join lagged by 5 minutes, with 16 tasks on two workers of `256m` and 0.28 MB/s of input. At ten checkpoints per second the store received 2.7 to 3.0 MB/s, against 1.0 to 1.1 MB/s without the lag. That is six to seven times the bytes that start to wait, and the aim is three. The output was exact.
- **Cause.** Each checkpoint lists each waiting chunk, at about 30 bytes, and `WaitingRecords` gives a task with little memory chunks of 16 KiB. The index thus grows with the lag and with the rate of checkpoints.
- **Open,** and no fix was tried. Larger chunks would exceed the task's share of the heap, and a stored list of locations needs a new format. A longer checkpoint interval lowers the rate.
- **Test.** The expected failure in `LaggingInputTest`.
