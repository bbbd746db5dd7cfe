# Records that wait for a temporal join

A reading waits until every partition of the feeder events has passed its log time. That cost the alert path twice. Each checkpoint stored the waiting readings.
And a source sent its versions and progress at most four times per checkpoint interval, and only when it ran anyway, so a heartbeat could wait for the next one or for a marker.

## Changes

- **Flush.** A task sends versions and progress as soon as it has no more work.
- **Deferral.** With a broadcast join, the Kafka reader keeps a batch until the join can release its first record. The position stays before the batch, so no offset is rewound.
  Waiting for a batch's last record would delay its earlier ones. The reader copies a kept batch, since fetch buffers are reused.
  A batch is read anyway if it is over 1 s ahead of the versions, after 250 ms without their progress, or beyond one fetch of kept bytes.
  A snapshot waits for the batches that the last versions have released; otherwise their alerts would miss the checkpoint.
