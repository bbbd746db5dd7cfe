# Records that wait for a temporal join

A reading waits until every partition of the feeder events has passed its log time. That cost the alert path twice. Each checkpoint stored the waiting readings.
And a source sent its versions and progress at most four times per checkpoint interval, and only when it ran anyway, so a heartbeat could wait for the next one or for a marker.

## Changes

- **Flush.** A task sends versions and progress as soon as it has no more work.
- **Deferral.** With a broadcast join, the Kafka reader keeps a batch until the join can release its first record. The position stays before the batch, so no offset is rewound.
  Waiting for a batch's last record would delay its earlier ones. The reader copies a kept batch, since fetch buffers are reused.
  A batch is read anyway if it is over 1 s ahead of the versions, after 250 ms without their progress, or beyond one fetch of kept bytes.
  A snapshot waits for the batches that the last versions have released; otherwise their alerts would miss the checkpoint.
- **Deferral inside a batch.** On real machines a batch spans 20 to 40 ms, and the rest of each straddling batch still made checkpoints of 870 kB. The reader now stops at the first waiting record: 24 kB.
  The timeout rose to 750 ms and the byte limit to a third of the task's memory, since a close stalled the versions for longer ([deployment](deployment.md)).
- **Resuming a batch.** At first the reader copied the batch at each stop, and decoded it again from its start. It now retains the uncompressed rest, within the same byte limit.
  The table has the decoder's CPU ns per record for an LZ4 batch of 1,000 synthetic readings, in three alternating rounds after a warm-up, on a shared machine.

  | stops in the batch | 0 | 1 | 3 | 7 |
  | --- | --- | --- | --- | --- |
  | decoding again | 34 to 54 | 56 to 87 | 107 to 117 | 211 to 246 |
  | retaining the rest | 34 to 55 | 50 to 64 | 44 to 46 | 49 to 62 |

## The memory for deferred batches

On 400 workers of 1,500 MiB, alerts took 620 to 850 ms in each close, while the input's acknowledgment took at most 280. The first guess was the 15 other workers of the alert region's machine.
But that machine mostly used under 5 of its 8 cores, and the region's checkpoints grew from 28 kB to 17 MB, whose write took 240 ms.

The region's 32 tasks had equal shares of the buffer memory, and a reader could defer a third of its share: 650 kB, or about 65 ms of readings. Each later heartbeat moved the rest into the join's state.
A joining source of a declared region now has eight times the share of another task, and may defer all of it: 5.7 MB there.

Not built: pausing the fetches at the limit. The readings would then cross the network only after the heartbeat, and one partition's deferred batches could block another's readable ones.

## A failed comparison

Four builds ran at once on one machine at 50,000 readings/s each, three times: no change, the flush, the flush with deferral of whole batches, and those with a join that snapshots
at the trigger instead of at the versions' markers. All 12 outputs were exact. At a load average of 88 to 164 on 32 cores, the broker acknowledged readings after 4 to 26 s at the median,
so no reading waited for the join, and the runs show no gain or loss of either change.
The snapshot at the trigger shortened the median marker phase from 5.8, 4.9 and 5.8 ms to 5.1, 4.3 and 5.2. It was not adopted: it also moves the cut earlier, and turns versions in flight into channel state.
