# Dropping the events that Debezium repeats

After a crash, Kafka Connect continues from its last flushed offset, by default up to 60 s old. The repeated events have new Kafka timestamps, so [a join took them as new versions](bugs/debezium-repeated-event.md).
Keeping a repetition gives an older row until the repetitions end. Dropping an event that is none loses a change for good, so a rule must be certain when it drops.

| option | result |
| --- | --- |
| the highest position of each partition | It needs constant memory, but drops real changes. PostgreSQL's positions of concurrent transactions interleave. Even in commit order, compaction can remove an original while it keeps later ones, and the repetition is then the row's only event. |
| stop the job at an event far behind the highest position | The same compacted log stops the job, and skipping those events loses rows. |
| a position with each version in the join | It has no limit. The position would have to pass the user's functions, the frames and the stored versions, and a deleted key would have to stay for ever. Not built. |
| a position for each key in the source's checkpoint | A source has no keyed state, so each checkpoint would write the whole table's keys. |
| each row's latest position among the recent offsets only | A restore changes no result, but a long repetition of a small table passes, although its rows fit. |
| **the latest position of the recently changed rows, read from the recent offsets after a restore** | It drops only what the same row has superseded, and changes no format. A repetition always ends with the row's latest event, which passes, so whatever it misses is corrected. |

The other options were rejected by reasoning, without a measurement.

The limit is 32,768 rows for a whole topic, and not for each partition, so that the memory is bounded and does not depend on the parallelism.
An event is dropped only if its commit time is not later either, since positions go back in a restored database. A tombstone has no position, and is dropped after a dropped deletion.

## Longer repetitions

A source also keeps an upper bound of the positions that it has evicted. An event before that bound may be superseded, and no other is. For such an event, `ChangeScanner` takes the keys of the next 32,768 offsets, and reads the earlier changes of only those rows.
The result is one bit for each offset, so the memory stays bounded. A repetition of `n` events costs `n / 32,768` reads of its span.

A superseding change was written after the repeated event's commit, so the read starts at that commit time, less a minute for the clocks. If Kafka Connect's clock is further behind, some repetitions pass, and no change is lost.
A rule by the timestamps alone was rejected: while the connector lags, each event would look like a repetition.

After a restore, the bound comes from the same read. If the connector lags by more than the recent offsets, that read covers its whole lag, and the first event waits for it.

## Cost

These are three alternating runs on a shared machine, for the decoder, the position and the key's digest, without Kafka.

| event | release 0.4.0 | with the placeholder check and the filter |
| --- | --- | --- |
| 262 bytes | 0.7 to 1.0 µs | 1.9 to 2.9 µs |
| 4,252 bytes | 2.2 to 3.2 µs | 5.4 to 8.1 µs |

By its objects' sizes, a source needs up to about 6 MB of heap for a PostgreSQL table, outside the worker's budget.
After a restart, a reader's first event waits while up to 32,768 offsets of the topic are read again. With 30,000 small events, a join's result took 2.4 s after a resumption, as it did later, with an idle timeout of 2 s.
With 600 partitions, the results after a start or resumption took 2.2 to 3.0 s on a saturated machine. The scans of a long repetition have not been timed.
