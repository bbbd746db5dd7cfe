# An hour's soak

**Question.** Is the memory of every node flat? `benchmarks/soak` ran once, on commit 18d205f7, while other tests saturated the machine. Its limit, fixed before the run, compares each node's peaks in the last two thirds.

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
