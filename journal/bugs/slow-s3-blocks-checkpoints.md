# At 256 kbit/s to S3, checkpoints timed out

- **Found by** a review of [the fix for slow links](slow-s3-livelock.md) (a model), and confirmed on a cluster.
- **Symptom.** A job that wrote 25 kB of state per second committed once in 410 s, after 280 s. With the fix it committed three times, first after 80 s.
- **Cause.** Objects of up to 256 KiB had a fixed timeout of 10 s. That of a larger one hardly rose at first, and never assumed less than 4 KiB/s. Hedged requests halved each upload's bandwidth.
- **Fix.** If a small upload's attempts time out and the server answers a probe, `UploadPacer` repeats it. The first timeout about triples the next, up to 1,290 s for an object below 5 MiB. While the link is slow for an object's size, or such an upload is in progress, an upload is paced and not hedged.
- **Failed attempt.** Without the second condition, one worker's store probes kept their fixed timeout, and it lost its tasks in two of three runs at 100 kB/s.
- **Test.** `S3FaultTest.storesASmallObjectThroughASlowLink` and `UploadPacerTest.extendsTheTimeoutOfASmallUploadUntilItSucceeds`.
- **Cost.** A process's first small upload on a slow link still loses 60 s. After a slow period, a dead connection is noticed later, until a few fast uploads have lowered the timeout.
