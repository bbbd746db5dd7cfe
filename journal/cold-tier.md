# The cold tier

**Problem.** Each window close reads one slot of history, 7 GB at Vuona's size, in key order, and appends one element to each list. A replacement worker must start before it has
downloaded anything. The first runs had no cache and no filter: each lookup was a blocking request to the store, a run's whole index was on the heap, and a flush
performed its own merge, so that one large merge would have held the frozen tables and stopped the writers.

## RocksDB against purpose-built runs

`experiments/rocksdb-cold-tier/ColdTier.java` reads 6 slots of 200,000 values of 480 bytes from the page cache, on one thread. RocksDB 11.8.1 has one ingested level, no compression,
the same block size, filter bits and cache size, and scans with an iterator. Figures are nanoseconds of process CPU time for each read: the range over rounds 2 and 3 of three alternating runs,
on a heavily shared machine.

| | runs | RocksDB |
| --- | --- | --- |
| in key order | 183 to 241 | 1,500 to 2,083 |
| random | 4,675 to 6,350 | 10,075 to 11,908 |
| absent key | 466 to 1,100 | 1,541 to 2,066 |

In round 1, which includes compilation and the copy from the store into the disk cache, runs took 2,141 to 2,950 ns in key order and RocksDB, whose files were already local, 1,733 to 2,000.
The scan's three JNI calls for each key probably explain much of its gap; that was not profiled. Writes and compaction were not compared.

**Choice: runs.** Speed is the smaller reason. RocksDB opens only files that are on a file system, so a restore would download a task's 5 GB first, and a rescaling would need
range deletions and an import where a run needs only a narrower key range in the manifest.

## Design, and what was rejected

- **Checksums one level up.** The first cache wrapped the store, kept a checksum for each 4 KiB page on the heap, and listed the store to learn an object's size. Blocks also carried their own checksum,
  which does not notice a valid block from another file. With the checksum of each extent in its parent, the cache needs no checksums at all. The upload verifies its local file too,
  since otherwise a bad disk could corrupt the only durable copy.
- **The disk cache is the read-ahead buffer.** Downloads keep nothing on the heap, so prefetch depth needs no memory budget. A whole-state download in the background was not built:
  the grid job reads a slot once a day, and read-ahead covers that.
- **Compaction apart from the flush.** Its result equals its inputs, so it needs no coordination with rollback; it is installed between two flushes. Only changed namespaces are candidates:
  by size alone, every slot would be due after a scale-in, which leaves several runs of equal size in each.
- **A static division of the read limit.** Leases from the root would follow demand better, but cost messages and stop in a partition. An equal division would give the few workers that take over
  from one of 400 a four-hundredth each, so they share half of the limit for 30 s.
- **Expiry in event time, against the caller's timestamp.** Against the watermark or the clock, a result would depend on timing. Removal lags by the rollback depth, and drops only the leading elements of a list,
  because removing a later one would move the cut of its maximum length.

## What the runs showed

- The soak's local disks held 512 to 559 MiB after the first restarts of a worker and 601 MiB after 35 minutes, for 460 MB of history. Workers kept the files of tasks that had moved away until the cache
  was full. Copies now have a count of the stores that use them; the soak ran without that change.
- In its last five minutes the soak's store grew from 1.8 to 2.4 times the history. The likely cause, not confirmed: each slot's appended runs had reached half of its base, so full merges began, while the bases,
  2 MB each, share files that stay until every slot in them has been rewritten. That should peak below 4 and fall after one season. Shared files are now limited to 4 MiB, which bounds what one live run can keep. Rewriting the rest of a mostly dead file was rejected, since the manifest does not know a file's size.
  With that limit and windows of 3 s instead of 10, the next soak peaked at 1.96, fell to 1.52, and ended its second cycle at 2.15. Its alert delay p99 was 21 s, on two cores shared with the broker, the load and the restarting JVMs.
- With 3 million open windows, which do not fit in memory (`throughput --meters 3000000 --slots 1 --rate 750000`), the job drained 92,000 readings per CPU-second in one run.
- A built savepoint recorded the operator's window size, so a job with another size refused it although it held no window. It now fixes only the key type and the declared state.
- `savepoint build` ran with the command line's C1-only options: 500,000 lines took 20 s. With C2, 400,000 took 9 s and 40 million (21 GB) 10 minutes.
- A changed schedule in the simulator exposed a timer that fired twice: a rescaling took the highest watermark of the merged tasks, while the slowest still had records in its reorder buffer.
- With 3 million open windows on four workers of 512m, which spills them, a worker peaked at 500 MiB. The JVM's reserve in the memory plan rose from 192 to 224 MiB.
- The machine's load average was between 20 and 1,100 during the benchmark runs. All had exact output, but `docs/guide/state.md` gives only the pairs of delays that ran under similar load. The others, with the load at their end:
  kill delays of 1,848 (354), 551 (223) and 377 ms (81) at 0.2 GB, and of 95,215 (1,118) and 5,362 ms (200) at 21 GB; alert delay p99 of 29 s (195) at 0.2 GB and 5.4 s (155) at 21 GB.
  In the three slow runs at 21 GB, whose timelines were examined, the load generator and the broker were themselves seconds behind.
