# A restored task reads each of its frames with one request

- **Found by:** a run of the grid job on 400 workers with 2 TB, in which one server of the store was down for 5 minutes.
- **Symptom:** when the server was back, one task backpressured all sources for another 48 s. It made 617 requests of 36 to 800 bytes, one after another, at the 11 to 23 per second that its worker's read limit allowed. The output was exact.
- **Cause:** each frame of a channel's state is a blob, and a restored blob was read from the store when the task reached it. Each of the ten restarts had added a window of credit to the task's channels, since restored frames cost none.
- **Fix:** a read also takes the snapshot's next blobs that are adjacent in the object, up to a 1,024th of the state memory or 1 MiB, and keeps them in a cache of a 64th. That applies to every blob of an operator.
- **Test:** `CheckpointWriteTest.readsAdjacentSmallBlobsTogetherInAnyInterleaving`. 2,000 blobs took 2,000 requests, and now take fewer than 100.
- **Cost:** that cache, on a worker that has restored from the store. Restarts under backpressure still add to a channel's state.
