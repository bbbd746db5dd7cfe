# The alert worker's cores

**Problem.** The grid job's alert worker took 1.9 to 2.0 of the engine's 5.1 cores, for reading the input once and publishing 2,000 alerts per second.

## Profile

CPU samples of the alert region at 300,000 readings/s, where it uses about 0.5 cores, on a busy machine whose load generator lagged. The shares are approximate.

| term | share |
| --- | --- |
| transactions of 8 shards, and their connections' thread | 19% |
| snapshots of 24 tasks, and the checkpoint's messages and commit | 21% |
| fetch threads | 14% |
| the JIT compilers | 13% |
| decoding and the join | 11% |
| the checkpoint log's append | 6% |
| debug lines, which `benchmarks/grid` enables | 5% |

No method has more than 2%. Most of the cost is per task and checkpoint, in code that runs too seldom to stay in the CPU's caches, so only fewer tasks change it.

## Options

`benchmarks/grid delay` at 2 million readings/s on 16 of 32 idle AMD EPYC vCPUs, with unverified output. Each figure is one run. Compare within a table: the second has shorter, colder runs of a later build.

| `--duration 72` | alert worker's cores | alert p99, ms |
| --- | --- | --- |
| 8 sources and 8 shards | 2.01; without debug lines 1.93 | 81; 59 |
| 4 and 4 | 1.69, 1.67 | 62, 66 |
| 2 and 2 | 1.48; without debug lines 1.28 | 64; 64 |

| `--duration 52 --warmup 15`, alternating | alert worker's cores | alert p99, ms |
| --- | --- | --- |
| 8 sources and 8 shards | 2.29, 2.47, 2.43 | 93, 155, 72 |
| **8 sources and 4 shards** (chosen) | 2.14, 2.18, 1.99 | 80, 78, 67 |

- **Fewer sources** were the default for half an hour. On real machines, 4 did not carry a storm of 600,000 alerts per second, and a failover needs their headroom.
- **Fewer shards** leave the sources' parallelism, so a declared region's sinks now default to half of it. A shard with more than 16 partitions registers them on the path of each transaction, which is the reason not to go lower.
- **A checkpoint only when output waits** was not built. Each feeder partition's heartbeats have their own phase, so the join releases alerts about every 2.5 ms, and nearly every checkpoint has some.

## What stands in the way

Even 2 sources and 2 shards take 1.3 cores. A lower figure needs fewer than 100 checkpoints per second, which the alert delay pays for, or one read of the input for both regions, which gives up their isolation.
