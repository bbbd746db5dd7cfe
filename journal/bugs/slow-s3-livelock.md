# On a slow link to S3, flushes timed out forever

- **Found by** an independent test of the state and the stores (a model).
- **How it showed.** At 3 MB/s, a job with 120 MB of state uploaded 677 MB and never finished. Its status showed no cause.
- **Cause.** Each upload's timeout assumed 1 MiB/s for its connection. Up to 32 parts shared the link, expired together, and started again alike. The socket timeout also ran while a body was still in the kernel's buffers.
- **Fix.** If an upload above 256 KiB expires and the server answers a probe, `UploadPacer` assumes a quarter of the rate and allows a quarter of the concurrent parts. A fast upload undoes half of that. These uploads use connections without a socket timeout. A flush that is being repeated is the task's stall cause.
- **Rejected.** Extending the timeout after every expiry would do so throughout an outage too.
- **Test.** `UploadPacerTest` and `StateDamageTest.finishesAFlushOnceTheDiskAcceptsWritesAgain`.
- **Cost.** A second connection pool in a process that sends large objects. After a slow period, a dead connection is noticed later.
