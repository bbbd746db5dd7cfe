# A throttling store prevented a recovery

- **Found by** independent testing with Kafka and S3, before release 0.5.0.
- **Symptom.** A job kept up with its input while S3 admitted 40 requests per second. After a worker was killed, ten attempts in a row failed, and it published nothing for the remaining 150 s of the limit.
- **Cause.** A restore reads with many connections, so most of its requests were throttled. One read whose six tries were all throttled failed the attempt, and the next attempt sent the same requests.
- **Fix.** `S3Store` repeats a throttled range read for 60 s, with the SDK's pauses. All state and all blobs are read by range.
- **Test.** `S3FaultTest.repeatsARangeReadWhoseAttemptsAreAllThrottled`.
- **Result.** In one run on a shared machine, the job continued about 45 s after the kill, in its second attempt, with exact output.
- **Cost.** A server that answers every request with 503 fails a read of state after 60 s instead of 3 s, like a silent one.
- **Limits.** Tasks that load for a long time queue many small frames. If the next attempt restores those, each takes a request of its own.
