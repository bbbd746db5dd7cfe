# An hour's soak

**Question.** Is the memory of every node flat? `benchmarks/soak` first ran on commit 18d205f7, while other tests saturated the machine. Its limit, fixed before the run, compares each node's peaks in the last two thirds.

**The output was exact, and the run failed that limit** in 8 of 28 series: the threads of five nodes, the descriptors of two, and the heap of one worker, at 62 MiB against 55.
The workers' peaks fell into minutes 48 to 53, in which the machine starved a worker twice and the job's upgrade took 7.4 s. Their thread counts returned to the former range within three samples. Resident memory stayed within the limit on all nodes.

The medians of the three thirds, with memory in MiB:

| node | resident | heap after a full collection | threads | descriptors |
| --- | --- | --- | --- | --- |
| coordinator-1 | 229, 234, 240 | 24, 27, 26 | 52, 50, 58 | 146, 145, 150 |
| coordinator-2 | 214, 243, 245 | 21, 27, 26 | 48, 52, 52 | 137, 145, 146 |
| coordinator-3 | 216, 219, 221 | 21, 24, 23 | 50, 50, 52 | 137, 138, 140 |
| worker-1 | 470, 487, 503 | 44, 46, 52 | 64, 69, 56 | 218, 246, 191 |
| worker-2 | 454, 480, 495 | 44, 48, 45 | 41, 56, 52 | 150, 185, 218 |
| worker-3 | 453, 496, 507 | 46, 44, 48 | 65, 47, 62 | 241, 180, 225 |
| worker-4 | 459, 490, 528 | 40, 47, 48 | 40, 50, 56 | 149, 188, 204 |

## Why the workers' resident memory rises

It rises in steps, at the upgrades and at a worker's first run of the alert region, and is nearly constant between them. A worker keeps the classes of up to 8 JARs that it has loaded, and the soak has only three upgrades.
A second experiment, with two workers at 5,000 readings/s, upgraded the job every 12 s:

| upgrades | the job's class loaders | resident MiB | heap MiB |
| --- | --- | --- | --- |
| 0 | 1 | 437, 441 | 31, 44 |
| about 10 | 9 | 472, 492 | 44, 51 |
| 18 | 9 | 484, 489 | 40, 44 |

So that growth has a bound. The heap figures include up to 8 MiB of gaps, which the parallel collector leaves and the histogram counts.

No region of the soak ran for more than 15 minutes without a restart, so a third experiment ran those two workers for 31 minutes without any fault. Their heaps, without the gaps, were these:

| minute | 2 | 10 | 20 | 30 |
| --- | --- | --- | --- | --- |
| heap MiB | 29.6, 39.2 | 29.0, 38.7 | 30.5, 40.7 | 31.1, 41.4 |
| resident MiB | 435, 442 | 442, 449 | 444, 451 | 446, 451 |

The rise of 0.6 to 0.7 MiB in the last 10 minutes is mostly byte arrays, and is not explained. A leak of that size needs a longer run to exclude.

## The second hour

On commit 8388b42b and four cores of a busy machine, **the output was exact, the 14 series of memory passed, and 4 of the 14 others failed:**

| series | peak of the second third | of the last | the node's role in the last third |
| --- | --- | --- | --- |
| worker-3, threads | 54 | 157 | new standby, judging by the times of its bursts |
| worker-3, descriptors | 180 | 272 | new standby |
| worker-4, descriptors | 247 | 276 | runs the alert region for the first time |
| coordinator-2, threads | 48 | 53 | leader for 1,050 s, against 150 s in the second third |

### The bursts

`benchmarks/soak 360` ran with a listing of each node's threads and descriptors twice a second. The bursts were [the restores of dry runs](bugs/dry-run-thread-burst.md), which a new standby repeats at doubling intervals.
Their threads ended 10 s later. A dry run also opens up to about 50 descriptors for a few seconds: the selectors and connections of its Kafka readers, and connections to the store.
A leader has about 70 threads during a savepoint instead of about 50, most of the others in the pools of the store's clients and of blocking calls.

No thread or descriptor was seen to leak. In the hour, worker-1 had 52 to 57 threads and 164 to 171 descriptors at minutes 39 to 45, and 53 and 166 at minute 59. Each upgrade keeps its JAR open, up to the 8 above.

### Attempts

Each row is one short run on four cores of a machine with a load average above 100. The figures are those of the workers in the first 125 s, which include an upgrade and a failover.

| change | most threads of blocking calls | most threads | samples above 100 threads | failed series after 360 s |
| --- | --- | --- | --- | --- |
| none | 124 | 216 | 17.6% | 4 |
| 1. `BoundedExecutor` starts threads outside its lock | 111 | 167 | 11.9% | stopped early |
| 2. also, a dry run starts two tasks at a time | 38 | 118 | 2.2% | 7 |

Both changes stay. The largest alert delays of the three upgrades were 3,982, 1,798 and 2,166 ms without them, and 3,345, 1,810 and 1,908 ms with them. Those of the failovers were 2,422, 1,261 and 1,697 ms, against 1,800, 1,898 and 1,587 ms.
The remaining peak is an upgrade of the alert region's worker, which briefly has the clients of both attempts.

**The short run still fails,** and the hour was not repeated. Its 7 series belong to the three nodes that got a new role in the last third: the alert region's worker (heap, threads, descriptors), its standby (threads, descriptors), and the leader (heap, threads).
More series fail than before because the bursts no longer raise the peaks of the second third.

### Why a change of roles exceeds the limit

Each third silences the alert region's worker and the leader once, so both roles move. In the hour, the region ran on workers 3, 1, 2 and 4 in turn. These are the medians of that run:

| worker | threads without the region | with it | descriptors without | with it |
| --- | --- | --- | --- | --- |
| worker-1 | 55 | 68 | 172 | 236 |
| worker-2 | 47 | 68 | 168 | 241 |
| worker-3 | 51 | 65 | 162 | 230 |
| worker-4 | 50 | 70 | 169 | 239 |

The region adds 24 to 45% to the threads and 37 to 43% to the descriptors of any worker, and they return when it leaves. It has 17 tasks against 8, with 8 Kafka readers of `readings` against about 3, each with a thread, a selector and connections.
The limit of 10% compares a node with itself. So the worker that gets the region in the last third fails, unless it had the region, or a sampled burst, in the second third.
A standby that always returns the region to its former worker might pass. It was not built: that worker is silent when the standby is chosen, and has just failed.
A comparison of each role's peaks would separate growth from moves. The benchmark's limits are unchanged.
