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

## Versions that stall

On three zones of real machines, the loss of a zone delayed the alerts by 14.5 s, and the input's acknowledgment by 4.1 s. A partition of the feeder events had lost its broker. After 750 ms, all 2 million readings/s moved into the join's state,
and the region wrote checkpoints of 100 to 331 MB that took 3 to 6 s each.

| option | finding |
| --- | --- |
| a timeout of 30 s | A job whose versions are merely quiet would get its rejects and other branches that late, even at a rate at which its checkpoints are small. The byte limit would also end the deferral within a second. |
| a low limit of the join's waiting bytes, which pauses the task | One partition that is ahead would block the readable records of the others. |
| **both limits rise to 30 s once the join holds 128 KiB** | Chosen. A slow source behaves as before. The reader stops fetching a partition with a deferred record once half of its memory for them is used, and the other half takes the fetches in flight. |

The suspended partitions' lag is not readable, so the throttle and the controller see no overload. A stop or a cut uses the short limits.
At 100,000 readings/s on four cores, a stall of 7 s left the alert region's checkpoints at 50 kB or less. [The earlier runs](earlier-scenario-runs.md) include the scenario `feeder-stalled`.

## A failed comparison

Four builds ran at once on one machine at 50,000 readings/s each, three times: no change, the flush, the flush with deferral of whole batches, and those with a join that snapshots
at the trigger instead of at the versions' markers. All 12 outputs were exact. At a load average of 88 to 164 on 32 cores, the broker acknowledged readings after 4 to 26 s at the median,
so no reading waited for the join, and the runs show no gain or loss of either change.
The snapshot at the trigger shortened the median marker phase from 5.8, 4.9 and 5.8 ms to 5.1, 4.3 and 5.2. It was not adopted: it also moves the cut earlier, and turns versions in flight into channel state.
