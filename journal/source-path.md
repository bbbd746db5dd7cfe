# From the socket to the first shuffle

**Problem.** Live at 2 million readings/s, the grid job's two regions spent about 770 ns per reading between the socket and the first edge: fetch 230, LZ4 123, framing 64, JSON 173, join and user code 177.
A prototype that keeps ids as words needs 88 ns for one pass.

## Roofline

In ns per reading and pass. *Loop* is one thread over stored batches, with the API's objects and the lowest of ten rounds on a shared machine. *Live* is one profile of the alert region on an idle machine, with the first two changes below and an early form of the fourth.

| term | prototype | loop | live | cause of the distance |
| --- | --- | --- | --- | --- |
| LZ4 | 33 | 26 | 30, and 9 to open a batch | |
| framing | 5 | 11 | 17 | a view of each record, for rejects and custom decoders |
| JSON | 45 | 50, of which 12 are two strings | 97 | not found. LZ4 is as quick as in the loop, so a core that is shared with its sibling is the likely cause. |
| lookup and user code | below 5 | 20 with 4 tables, 40 with 12 | 87 | each task has its own table, and the allocation of 144 bytes per reading evicts it from the L2 cache |
| fetch | 5 | | 73 | requests: each costs 0.2 to 0.8 ms, mostly in code of Kafka's client that never becomes hot |

A user's function gets a record with strings, and can keep them. The JIT compiler removes no array of variable length, and no object that a rare branch stores, as an alert does. So the strings stay.

## Changes

| change | own gain |
| --- | --- |
| A source of broadcast versions gets one task for 16 receivers, not one for each partition. A source of windows fetches every 100 ms instead of 50, and every 20 ms before a close. | Together, in one pair of runs at 40,000 readings/s on 4 busy cores: the version fetches fell from 0.22 to 0.04 cores, and the main region's event loops from 0.43 to 0.18. |
| A reader does not fetch while all its partitions hold deferred records. | 92 fetches/s for each alert task, where the interval allows 250 |
| A snapshot waits for the fetch that a release starts. Otherwise the first released alert would start a checkpoint without the rest. | not separated |
| The join's cache is one flat table, and its batch loop is copied for each job. | None that was measurable. In profiles of a warm replay, the join and user code took 1.8 to 1.9 times LZ4, against 1.6 to 2.5 with the two-level table. A first pair of profiles had suggested 15%. |
| [JSON is decoded for the usual widths](json.md#fixed-widths). | 50 to 39 ns in the loop. In a warm replay, 1.47, 1.53 and 1.59 times LZ4 against 1.71 and 1.71; with the other table, 1.53 and 1.65. |
| LZ4 blocks are decompressed into the record buffer, and deferred batches are split without streams. | 1 to 2 ns in the loop, whose batches have 3,500 records; a live batch has 160 |

A warm replay of 30 million readings on 4 shared cores took 1,177 and 1,055 ns per reading without these changes, and 1,138, 1,048 and 1,216 with them: the noise exceeds their gain of about 30 ns there.
The fetch rules apply only to a live job, and no pair of live runs on an idle machine has compared them.

With those early changes, one live run each on an idle machine, unverified:

| | engine cores | the alert region's threads | fetches of readings | alert p50 and p99, ms |
| --- | --- | --- | --- | --- |
| default, with a profiler | 7.46 | 1.61 | 0.45 | 40, 159 |
| `alert-parallelism=3`, and early optimization of the Kafka classes | 6.51 | 1.21 | 0.31 | 38, 81 |

Eight tasks on one worker of four threads only add fetches, shards and cold tables. The default stays until a storm has been timed with fewer.

## What failed, or was not built

| attempt | result |
| --- | --- |
| A lookup for each record, without a batch, so that the JIT compiler sees the whole path | Equal in a replay. In the loop with 12 tables, 80 ns against 40: two dependent cache misses no longer overlap. The first guess was a store-forwarding stall on the new string, but strings written by words were no quicker. |
| Framing in a loop of local variables | 11 ns, as before. |
| A decoder without any bounds check, written by hand | 44 to 48 ns against 49. The chain of positions bounds it. |
| Strings filled by words, through `Unsafe` and a private constructor | 0 to 12 ns in the loop; not kept |
| One fetcher for each worker and broker | Not built. A validation, a scan or a metadata request blocks its fetcher, and would then block all tasks. Skipping useless fetches removed about as many requests. |
| One lookup table for all tasks of a worker | Not built. It might save 40 ns for each pass, but the tasks have different versions at any moment, and roll back separately. |

With `CreateTime`, the readings of the last 5 ms before a heartbeat are still in their producer when it arrives, so each heartbeat needs a second checkpoint. Waiting for them would delay all other alerts as long.
