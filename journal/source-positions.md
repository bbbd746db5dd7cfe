# Trusting a source's position and time

## Problem

Release 0.1.0 stored a bare offset, took "no known lag" for idleness, and looked for partitions every 2 s. So it skipped the start of a recreated topic, of a log
that an unclean election had truncated, and of a rewritten file. It also rejected punctual records behind a paused broker and in an added partition.
A truncated log did fail at first, but the failure was retried, and ended once the log had grown past the offset.

The options below were compared by reading Kafka's source and by tests. None was timed against another.

## Identity of a log

A reader returns an opaque text for each partition, and the checkpoint stores it in a section of its own. An older checkpoint lacks the section, so it needs no migration.

| Kafka: option | detects | misses |
| --- | --- | --- |
| topic id, in Fetch version 13 | a recreated topic, another cluster | truncation |
| `OffsetsForLeaderEpoch` after a leader change, as `KafkaConsumer` does | truncation | needs a further request, which is not atomic with the fetch |
| `lastFetchedEpoch` in each fetch | the same, without a request | a cluster restored from a backup, whose epochs repeat |
| CRC of the batch before the position | any other batch | compaction changes it in an intact log |
| that batch's epoch, offsets and, if its record count is equal, largest timestamp | any other batch, in practice | a batch that retention or compaction removed |

Weir uses the first, third and last. The last makes a session's first fetch start one offset early. That hid a log which ends exactly one record before the position,
since a fetch at the end is valid; an existing test caught it, and the reader now asks for the log end offset in that case.

| files: option | result |
| --- | --- |
| inode | differs between mounts and after an `rsync`, and survives a rewrite in place |
| checksum of the first or last bytes | misses a file with the same header or the same last rows |
| checksum of everything read, verified at each change | quadratic for a growing file |
| the same, but only the last 4 KiB when the same file has grown beyond 256 KiB | chosen. A restore reads the prefix again |

A rotated file reappears as a new partition, which another task can read before the first notices the change. So each snapshot of a followed file checks it too.

An edge's position has room for only 16 checksum bits. Its reference now carries a whole CRC-32C, which protects every log transport.

## Idleness and added partitions

Both need an observation that is *later* than some event. Timestamps from the reader would need a clock that it shares with the runtime, which the simulator replaces.
So the runtime asks, remembers its own time of the request, and applies the answer to that time. A late answer is then merely less useful.

A fetch's high watermark would have been free, but it omits records that wait for a stalled follower. `ListOffsets` with the debugging replica id returns the log end offset.
Producers cannot write during an outage either, so a slow answer restarts the idle timeout.

Faster periodic discovery only shrinks the interval in which a new partition's records become late. Holding the watermark for a metadata response closes it, at the cost of that round trip,
which `withFixedPartitions` avoids. The count comes from one broker. Asking all of them would also cover a broker with stale metadata, but one silent broker would then stop the watermark.

## Repairs

A task resolves `latest` and `skip-removed` while it restores, so its first snapshot has a plain offset and the repair cannot apply twice.
`earliest` for all partitions would also rewind those that retention has not passed, which is why `skip-removed` exists.

Reorder buffers and joins order records by offset, and a checkpoint can hold records of the old log. After a rewind they would wait for the new log to reach their offsets, and then leave in the wrong order.
Draining them first is impossible, since a join waits for time. A further field would enlarge every record. So a rewind raises a base in the offset's high bits, which `getOffset` removes.
