# The durable write path

**Problem.** Each worker wrote one object per checkpoint, and a checkpoint waits for its slowest write. At 400 workers, 98% of checkpoints include a write
beyond the store's p99. On 25 machines, one SeaweedFS server was the limit at 4,300 PUTs/s or 150 MB/s ([scale](scale.md)).

**Decision.** Jobs on 16 or more workers write one hedged object per machine. Smaller jobs keep an object per worker.
The replicated tier is the fastest on a slow store, but it breaks P2 and P6 when two disks are lost, so it is in `experiments/replicated-tier`.

## The designs

**An object per machine** (`CheckpointWriter`, `MergedObject`). The workers of a host send their parts to its first worker, over the links that the checkpoint tree already has.
It joins the blobs, shifts their offsets, and writes one object of the unchanged format. Then it tells each worker where its blobs lie, and the worker confirms as before.
The placement records each worker's object, so recovery, the collector and savepoints only count objects where they counted workers.
A commit still means that the store holds everything, so no promise changes.
A part above 2 MiB, or above its share of the first worker's heap, goes to an overflow object first. That bounds the heap, and costs that checkpoint two writes in a row.

**A replicated tier**, as a store plug-in with one node per machine. A checkpoint object is confirmed once two nodes have synced it to their disks, and goes straight to S3 if either fails.
Each node uploads its objects every 2 s. A listing, or a read of an absent object, has the nodes flush first, so a recovery's base is always in S3.
It uploads the objects as they are and relies on the first design to keep their number low. Packing several checkpoints into one object was not built: it would save requests, not latency.

| fault | object per worker or machine | replicated tier |
| --- | --- | --- |
| a machine is destroyed | no loss | no loss |
| all nodes lose power and keep their disks | no loss | recovery waits for one node of every pair (by design; not tested) |
| all nodes are killed and lose their disks | no loss | the last 2 s of committed checkpoints are lost, after their output was published (by design; not tested) |

## Measurements

`benchmarks/write-path/run`, on 6 cores of a heavily shared machine with one disk. The *fast* store is SeaweedFS on loopback. The *cloud* store adds an independent log-normal delay
to each request, with p50 30 ms and p99 200 ms. Real S3 was not measured; its delays are correlated, which makes hedging gain less.
Workers and machines alternate three times in one run. The tier has runs of its own, so its rows compare less exactly.

### The uploads of 400 workers on 25 machines

`run writes` uses the real store clients in one process, without the workers and the hop to the first worker. A checkpoint has 3.3 MB, and the last of every 50 is read back.
The cells are the median time of a checkpoint's slowest write, in ms, in each of three repetitions.

| | cloud | fast |
| --- | --- | --- |
| 400 objects | 279, 300, 278 | 179, 187, 208 |
| 25 objects | 111, 118, 111 | 27, 24, 23 |
| 25 objects through 5 tier nodes | 38, 40, 23 | 37, 42, 39 |
| 400 objects through 5 tier nodes | failed: the uploads fell behind, and a flush exceeded its timeout, then 5 s | not run |

The row of 400 objects is bound by CPU, as the fast store shows. With unlimited CPU, the delay distribution alone gives about 170 ms, by calculation.
The tier's failure may also have been SeaweedFS allocating its first volumes, which stalled another run for 5 s. That case was not repeated.

### The grid job on real processes

`run job`: 16 workers of 256 MiB on 4 host labels, at 3,000 readings/s, with exact output in every run. The workers saturate their 4 cores,
so these figures include the CPU time of each request, and the noise is large. The alert delay is the median of each second's maximum.

| store | objects | write p50, ms | alert delay, ms | checkpoints/s |
| --- | --- | --- | --- | --- |
| cloud, hedged at p90 | per worker | 273, 239, 221 | 1,391, 1,255, 1,153 | 2.3, 2.8, 3.0 |
| | per machine | 172, 187, 150 | 897, 845, 1,112 | 3.6, 3.5, 4.4 |
| cloud with the tier, first run | per worker | 137, 70, 102 | 787, 366, 432 | 4.0, 7.2, 5.9 |
| | per machine | 87, 44, 62 | 536, 231, 298 | 6.4, 10.9, 8.3 |
| cloud with the tier, second run | per worker | 137, 161, 98 | 786, 852, 460 | 4.1, 3.8, 6.0 |
| | per machine | 134, 80, 97 | 860, 391, 540 | 4.2, 6.3, 5.5 |
| fast | per worker | 139, 162, 95 | 773, 945, 504 | 4.1, 3.6, 5.5 |
| | per machine | 75, 114, 82 | 447, 659, 386 | 6.7, 4.9, 6.9 |
| directory | per worker | 86, 59, 69 | 838, 437, 534 | 4.8, 6.8, 6.3 |
| | per machine | 86, 85, 68 | 616, 616, 397 | 5.6, 5.8, 7.5 |
| directory, 4 workers on 2 hosts at 20,000/s | per worker | 8, 8, 6 | 132, 107, 105 | 39, 38, 39 |
| | per machine | 8, 6, 7 | 108, 82, 113 | 38, 39, 39 |

With 4 workers, groups raised the write's p99 from 17, 19 and 16 ms to 29, 24 and 28 ms. With 16 they win on S3 and tie on a directory, hence the threshold. Sizes in between were not measured.

The run on the fast store and the tier's second run ended with `--destroy yes`, which kills a host's 4 workers and its tier node under load and deletes their disks.
The output was exact, and the largest alert delay was 6.0 s with groups and 8.0 s with the tier.

### Hedging by itself

25 objects of 128 KiB on the cloud store (`run writes --workers 25 --bytes 131072`):

| an upload is repeated after | median of the slowest write, ms | repetitions | extra requests, by calculation |
| --- | --- | --- | --- |
| never | 151 to 165 | 3 | 0 |
| p90 of the recent ones | 127 to 144 | 9 | 10% |
| p75 | 102 to 114 | 9, alternating with p90 | 25% |
| p50 | 95 to 109 | 3 | 50% |

Uploads of up to 256 KiB now use p75. Larger ones stay at p90, because objects grow when the store's bandwidth is the limit.

## Direct I/O in a directory store

Late in a run, checkpoint writes took 70 to 140 ms instead of 35. That was first blamed on the broker's writeback, but a loop without Kafka reproduced it.
The loop wrote and synced four files of 10 MiB at once, 300 times. The values are medians of 25 rounds, in ms per round.

| writes | elapsed | CPU |
| --- | --- | --- |
| buffered, the first 6 GiB | 28 to 30 | 22 |
| buffered, afterwards | 66 to 78 | 137 to 206 |
| direct | 28 to 35 | 15 to 18 |

The likely cause is that a virtual machine's host must first back each new page of the cache. Objects from 4 MiB on are now written directly, in pieces of 2 MiB,
which also replaces the sync after each 2 MiB of a state file. A recovery reads those objects from the disk instead of the cache.

| variant, one run each | result |
| --- | --- |
| direct from 1 MiB, so for every checkpoint | median write 9 ms instead of 8, and a recovery would find no delta in the cache; not kept |
| pieces of 16 MiB | writes during a first close 53 ms instead of 40; not kept |

Only one piece is in flight, so each waits for the disk's queue. When the kernel wrote back 11 GB of the broker's data during closes 10 s apart, alerts took up to 2.1 s. Buffered writes were not run in that case.

## Tests

Three in five simulator seeds use groups, and 4,000 seeds pass. Overflow objects are rare there: the planted bug that counts one as a group's object was caught at seed 817.
So 3,000 seeds also ran with the limit lowered to 300 bytes, and passed. `FaultTest` destroys a group's machine and then all workers with their disks.

## Wrong guesses and findings

- Hedging first seemed to gain nothing. The benchmark reused the clients of its 400-object phase, whose slow samples had raised their hedging delay.
- Groups were expected to matter only at hundreds of workers. They also save the S3 client's CPU time, so 16 workers already gain.
- The first plan was a container behind the store interface. But a blob's location outlives its attempt's placement, so each read would have needed a listing or a table of the container.
- A retried write built its object anew. If an abandoned attempt's write had stored a shared blob meanwhile, the retry had other offsets, and the failed write could land later and replace it.
  This was found by reading, not by the simulator. A retry now repeats the same bytes (`CheckpointWriteTest`).

## What remains

- Neither design writes fewer bytes, so a store that accepts 150 MB/s still limits 2 million readings/s.
- Each index lists all of a task's deltas, up to 512. By calculation that is about 11 MB per checkpoint at 2,800 keyed tasks.
- One referenced blob keeps its whole object, which now has the parts of up to 32 workers. The effect on the store's size was not measured.
- The collector reads each task's manifest in turn: about 90 s per pass at 2,900 tasks and 30 ms, by calculation.
