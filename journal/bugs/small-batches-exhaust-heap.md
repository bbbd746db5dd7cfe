# The output of one call exhausted the heap in small batches

- **Found by** independent testing of the [drain limit](../drain-limit.md), before its release.
- **Symptom.** A `flatMap` emitted 4 million small records for one input, and its worker of 256m ended with `OutOfMemoryError`. 0.4.0 finished the job.
- **Cause.** A batch was a quarter of the window, which has 512 bytes at the start and after a blocked consumer. No grant arrives during a call, so the output became about a million frames. A spilled frame still has several objects on the heap.
- **Fix.** A batch may also have a 64th of the bytes that its channel has queued, up to its usual maximum.
- **Test.** `BlockedChannelTest.queuesTheOutputOfOneCallInFewFrames`.
- **Cost.** A slow consumer holds one such batch at a time, so a 64th of a call's output more than its window.
