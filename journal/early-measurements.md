# Measurements of the first releases

These figures are from release 0.1.0, unless a section names a commit. That release had no standbys, prepared moves, compressed batches or in-place accumulators.
[Performance](../docs/benchmarks/performance.md) and [Failure benchmarks](../docs/benchmarks/failures.md) have the current ones.

## State beyond memory

`benchmarks/workloads/state all` runs the grid job on four workers of two threads, with a preloaded history whose scores the reference program checks.
It uses one region, so that the alert delay shows the cost of the state. The runs below are from release 0.1.0 with the keyed join, and all had exact output.
The cluster had three cores of a busy AMD EPYC, and the broker and the load three more. The store was a directory on the same disk. The two sizes alternated, and each cell lists its runs in order.
Three cores are saturated by the seven JVMs, so compare the columns rather than reading the delays as Weir's best.
The workers ran without the default of [a heap that is resident from startup](../docs/reference/configuration.md#memory), which can raise resident memory by the heap's unused part.

The large history is 21.4 GB (200,000 meters, 200 slots) on workers of `512m`, and is dropped from the page cache first. The small one is 0.21 GB (2 slots), so a window close does the same work in both.

| `benchmarks/workloads/state ...` | figure | 0.21 GB | 21.4 GB |
| --- | --- | --- | --- |
| `throughput`; small history on workers of `2g` | thousand readings/s | 516, 500, 456, 450 | 335, 410, 382, 362 |
| | the same as a ratio | | 65%, 82%, 84%, 80% |
| | thousand readings per CPU-second | 163, 158, 140, 139 | 107, 130, 120, 113 |
| | largest resident memory of a worker, in any run | 581 MiB | 389 MiB |
| `delay --rate 20000 --duration 55`; small history on workers of `2g` | alert delay p50 in ms (760 alerts) | 217, 191, 208 | 178, 234, 200 |
| | alert delay p99 in ms | 1,463, 884, 719 | 679, 720, 521 |
| `recovery --rate 20000 --duration 66` | checkpoint duration p50 in ms | 94, 78, 98 | 65, 71, 76 |
| | fault delay of a worker killed with its disk, in ms | 1,980, 1,115, 1,326 | 998, 1,483, 1,353 |
| | fault delay of all workers killed with their disks, including their restart, in s | 13.8, 14.1, 15.9 | 23.6, 13.9, 18.0 |
| | store reads until alerts resume after that, in MB | 139, 75, 83 | 86, 41, 56 |
| | most reads in any second, at a limit of 200 MB | 50, 52, 38 | 85, 82, 92 |

A surviving worker reads nothing for its own tasks' rollback; it reads the tasks that it takes over, and history at a window close as always.

`benchmarks/workloads/state soak` ran for an hour on two cores, with 0.48 GB of history, more than 20 checkpoints/s, and a worker killed with its disk every five minutes:

| minutes | objects | store bytes per byte of history | local disks | largest resident memory |
| --- | --- | --- | --- | --- |
| 11 to 20 | 2,428 to 5,244 | 1.55 to 1.96 | 533 to 639 MiB | 338 MiB |
| 21 to 30 | 2,785 to 3,948 | 1.70 to 1.94 | 599 to 690 MiB | 339 MiB |
| 31 to 40 | 3,028 to 4,851 | 1.52 to 1.89 | 510 to 673 MiB | 339 MiB |
| 41 to 50 | 2,843 to 4,586 | 1.59 to 1.90 | 560 to 640 MiB | 341 MiB |
| 51 to 60 | 2,877 to 5,070 | 1.84 to 2.15 | 619 to 719 MiB | 357 MiB |

Store bytes and local disk follow a sawtooth: they rise as elements are appended, and fall when the slots are fully merged, to which the fall in minutes 33 to 39 is attributed.
The hour ends near the top of the second cycle, where the store's peak is 10% above the first and the disks' 4%; a third cycle has not been observed. The fault delays of the twelve kills were 0.5 to 4.8 s, without a trend.

## Operations

This command runs several operations under load, and verifies every output record. It prints the largest alert delay from 5 s
before each operation to the next one.

```sh
benchmarks/grid delay --rate 200000 --duration 135 --cluster '--workers 4 --hosts 2 --threads 2 --worker-memory 1g' \
  --faults 'savepoint@32 upgrade@46 workers:16@60 rescale:0@70 workers:3@90 rescale:0@100 drain:worker-1@110 kill:leader@125'
```

These are three runs of release 0.1.0, with one region and the keyed join, at 200,000 readings/s and with exact output.
The cluster had 16 of the 32 AMD EPYC cores of an idle virtual machine, one broker and a local directory as its store.

| operation | largest alert delay, ms |
| --- | --- |
| `savepoint create` | 112, 93, 83 |
| JAR upgrade | 244, 232, 240 |
| 4 to 16 workers | 5,385, 5,145, 4,119 |
| 16 to 3 workers | 673, 624, 701 |
| `worker drain` | 119, 125, 110 |
| killed leader | 246, 252, 229 |

**Adding twelve workers missed the target of 5 s in two runs.** A new JVM needs about 5 CPU-seconds before it gets tasks, and about 3 more until its first commit, during which output waits.
All sixteen share 16 cores here; on four busy cores the same step took 21 s.

A rescale from 4 to 3,000 tasks on two workers took 83 s, as recorded at commit c4ef37db: each new task replays the recent changes of every former task that it overlaps.

## A coordinator outage

`benchmarks/outage` kills two of three coordinators for 20 minutes, under the grid job at 20,000 readings/s on two workers of 256 MiB. With release 0.1.0:

| | result |
| --- | --- |
| offsets acknowledged, and output visible, during the outage | 0 |
| resident memory of both workers, from minute 2 to minute 20 | 369 to 385 MiB |
| store growth | 3.2 MiB/s, or 163 bytes per reading |
| from restarting the coordinators to the acknowledgment of all input of the outage | 21 s on a shared machine, including their start |
| output | exact for 26.1 million readings, from the same attempt |

## Write groups

With 30 ms at p50 and 200 ms at p99 added to each request, the slowest of 400 uploads takes a median of 280 to 300 ms, and the slowest of 25 with the same bytes 111 to 118 ms
(`benchmarks/workloads/write-path/run writes` with release 0.1.0: SeaweedFS and all clients on 6 shared cores, which limit the 400).

## Flow control and transports

Release 0.1.0 did not compress batches.

`benchmarks/workloads/flow/run [SCENARIO]...` starts a cluster, injects a fault and compares a digest of all output with a batch computation. `FlowControlTest` runs short versions.
The jobs generate their input and do not use Kafka. Each figure is from one run on an 8-core AMD EPYC virtual machine with workers of 768 MiB; all had exact output and no rollback.
The RSS figures exclude unused heap, which is [resident by default](../docs/reference/configuration.md#memory).

A job of the grid job's shape, with 64 join tasks on 4 workers at 100,000 readings/s. `job status` named the task, sink or partition in each fault.

| scenario | duration | readings/s | longest commit interval | largest worker's RSS: start, end, peak | catch-up |
| --- | --- | --- | --- | --- | --- |
| `slow-task`, at a tenth of its speed | 600 s | 43,869 | 718 ms | 274, 331, 368 MiB | 144 s |
| `stopped-task` | 120 s | 0 | no commits | 280, 291, 341 MiB | 6 s |
| `stopped-sink` | 120 s | 0 once full | 715 ms | 395, 396, 466 MiB | 134 s |
| `large-records`, 16 MiB every 2 s | 120 s | 100,032 | 980 ms | 404, 427, 427 MiB | |
| `silent-readings` | 600 s | 98,406 | 226 ms | 290, 416, 422 MiB | 3 s |
| `silent-feeder-events` | 600 s | 0 once full | 767 ms | 302, 365, 532 MiB | 50 s |
| `connection-resets`, 976 of them | 60 s | | 65 ms | peak 309 MiB | |

The peak includes the catch-up, in which commits were up to 1.3 s apart.

A healthy edge at full speed on 2 workers, in three rounds without and with the fault. Single rounds vary by a factor of up to 2.

| scenario | million records/s without | with | ratio |
| --- | --- | --- | --- |
| `blocked-edge-tcp` | 6.0, 5.0, 4.6 | 6.7, 5.2, 6.2 | 116% |
| `blocked-edge-shm` | 4.4, 6.0, 6.2 | 6.5, 7.4, 3.3 | 104% |
| `sleeping-function`, 5 ms per record in another job | 6.4, 6.8, 7.1 | 7.0, 7.5, 7.9 | 110% |
| `delayed-channel-unkeyed`, by 2 s, with commits 2 s apart | 6.3, 7.8, 8.4 | 6.7, 8.5, 8.5 | 106% |
| `delayed-channel`, the merge by stamp that it enters | 4.2, 0.57, 0.34 | 0.046, 0.039, 0.046 | **3%** |

The last two rows are from commit c6bc061f on a busy machine, with `--rate 10000` and rounds of 4 and 3 s.

The cost of each transport was measured on 4 of 32 AMD EPYC vCPUs, whose other cores were busy. Figures are medians, with the range in parentheses.
Links carry 16 KiB frames within a window of 512 KiB (`TransportBenchmark` in the tests of `weir-network`, 9 rounds). [Kafka](#kafka) compares `kafka` with a plain client.

| | GB/s | CPU ns/byte, both ends | round trip p50 | p99 |
| --- | --- | --- | --- | --- |
| memory copy within one core | 10.0 (8.4-14.7) | 0.09 (0.06-0.11) | | |
| `shm` | 8.1 (5.4-10.0) | 0.17 (0.14-0.30) | 180 µs | 276 µs |
| plain socket, one write for each frame | 2.4 (1.3-2.7) | 0.59 (0.52-1.04) | | |
| `tcp` | 3.1 (2.1-4.1) | 0.62 (0.50-0.91) | 172 µs | 295 µs |
| `tcp` with TLS | 1.1 (0.8-1.3) | 1.83 (1.46-2.33) | 187 µs | 319 µs |

On a link, `shm` is 3.7 times cheaper per byte than `tcp`. A round trip costs four thread wake-ups on either.

A whole job on one worker, with records of 1,000 bytes (`benchmarks/workloads/flow/run transport-cost --duration 5`, 3 rounds):

| | GB/s | CPU ns/byte |
| --- | --- | --- |
| `local` | 2.0 (1.7-2.3) | 1.07 (0.90-1.20) |
| `shm` | 1.1 (1.0-1.5) | 1.98 (1.49-2.21) |
| `tcp` | 1.0 (1.0-1.1) | 2.16 (2.12-2.31) |

Beyond the cost of `local`, `shm` is only 1.2 times cheaper there, and 1.0 to 2.1 times in single rounds. Both add about 0.5 to 0.7 ns/byte more than on a link, probably because the tasks' own caches turn cold.

## Kafka

The machine was a virtual one with 32 cores, shared with other jobs at the stated load average; a run used 16 of them unless stated. One broker ran on loopback, without replication or fsync.
Wall times there are inflated, so compare only figures that were taken alternately. Ranges span three rounds after a warm-up. CPU time excludes the broker.

`benchmarks/workloads/kafka edge` sends batches of 16 KiB to 8 targets and reads them back. Release 0.1.0, on 4 cores that it shared only with the broker:

| | MB/s | CPU ns per byte, both ends | one batch, p50 | p99 |
| --- | --- | --- | --- | --- |
| `kafka` transport | 306 to 518 | 2.1 to 2.5 | 0.8 to 1.1 ms | 1.6 to 2.0 ms |
| `KafkaProducer` and `KafkaConsumer` | 405 to 592 | 2.1 to 4.1 | 0.6 to 1.1 ms | 1.0 to 5.6 ms |

The sink's figures were recorded at commit 946c0472. They are from three brokers with three replicas behind a proxy that delays all traffic, at load averages of 35 to 190. Both clients write before the commit and use LZ4.

| `benchmarks/workloads/kafka` | figure | the sink | `KafkaProducer` |
| --- | --- | --- | --- |
| `sink`, with `ROUND_TRIP_MILLIS=10` | p50 from a commit, every 25 ms, to a `read_committed` consumer | 175 to 208 ms | 327 to 483 ms |
| `burst`, one round | CPU time per record of 200 bytes | 1.2 µs | 2.6 µs |
| `kill --kafka-defaults` | longest time without a commit | 7.7 to 15.0 s | 8.1 to 14.5 s |
| `pause --kafka-defaults` | the same | 9.0 to 40.5 s | 30.6 to 90.3 s |

`benchmarks/workloads/kafka source` compares the source with `KafkaConsumer` on a backlog.

The grid job of release 0.1.0, with one region and the keyed join, ran with each choice of transports, at 100,000 readings/s with a worker kill. Every output record was exact in each run. The delays include the kill.

```sh
benchmarks/grid delay --rate 100000 --duration 50 --faults kill-worker@42 \
  --submit '--param regions=false --param join=keyed --transport *=kafka' \
  --cluster '--workers 4 --hosts 1 --worker-memory 1g --threads 2'
```

| edges | load average | broker's acknowledgment of the input, p50 | alert delay, p50 | p99 | fault delay |
| --- | --- | --- | --- | --- | --- |
| `tcp` | 14 to 23 | 6 ms | 42 ms | 109 ms | 296 ms |
| `shm` | 25 to 28 | 6 ms | 47 ms | 213 ms | 396 ms |
| mixed: `shm` for `readings->join`, `kafka` for `join->*`, otherwise `tcp` | 61 to 77 | 23 ms | 113 ms | 621 ms | 851 ms |
| `kafka` | 42 to 44 | 7 ms | 58 ms | 372 ms | 656 ms |
| `kafka`, on a busier machine | 93 to 129 | 16 s | 16 s | 21 s | 21 s |

In the last row the input itself reached Kafka 16 s late. The loads differ too much for a ranking of the transports.

## Connectors

`benchmarks/workloads/connectors/run 1000 1000000` times a copy job from `job submit` to its end, on one worker with 2 threads, and checks the output.
These are single runs of release 0.1.0, in this order on one cluster, with all processes on 2 cores of a busy machine. The broker and PostgreSQL 15 were among them.

| source | sink | 1,000 rows | 1,000,000 rows |
| --- | --- | --- | --- |
| JSON Lines | JSON Lines | 2.3 s (the cluster's first job) | 2.9 s |
| CSV | JSON Lines | 1.3 s | 3.3 s |
| CSV with times as text | JSON Lines | 1.7 s | 3.4 s |
| JSON Lines | CSV | 1.0 s | 2.3 s |
| JSON Lines | Kafka | 2.5 s (the broker's first transaction) | 4.0 s |
| Kafka | JSON Lines | 1.5 s | 2.0 s |
| JSON Lines | PostgreSQL append | 1.0 s | 4.6 s |
| JSON Lines | PostgreSQL upsert | 1.9 s | 7.2 s |

The server limits the upsert: it takes 5 to 8 µs for each new row. The append's table has no index.

## Commands and the UI

`benchmarks/workloads/interfaces/run 6 3000` times the commands and the UI for an idle job on 1 coordinator and 2 workers. These figures are from release 0.1.0. All processes, Chromium too, shared 2 cores of a busy machine.
Queries and pages show the median of 5 runs, and changes a single run. A command's time includes the start of its JVM, and a page's time its loading.

| | 6 tasks | 3,000 tasks |
| --- | --- | --- |
| `job submit` | 2.1 s | 5.0 s |
| `job update` | 0.9 s | 2.0 s |
| `job cancel` | 0.6 s | 0.7 s |
| `job status` | 0.9 s | 1.0 s |
| `job list` | 0.9 s | 1.1 s |
| `cluster status` | 0.8 s | 0.6 s |
| `GET /metrics` | 36 ms | 40 ms |
| the UI's graph | 0.4 s | 0.3 s |
| the UI's tasks of the widest vertex | 0.3 s | 0.3 s |

## Scaling on real machines

These are single runs of [the grid job](../benchmarks/GRID_JOB.md) with one region, driven and verified by [gridcheck](../benchmarks/gridcheck/README.md). This version has not repeated them.

| part | setup |
| --- | --- |
| machines | Virtual AMD EPYC cores, whose speed differs by up to a factor of 2 between machines. Their hosts withhold CPU time (steal), at times half of a machine's. |
| network | Tunnels with a 3 ms round trip, which run on each machine's own cores. Among 16 machines of 2 cores, plain sockets need 0.6 to 1.0 cores for 45 MB/s each way, and reach 160 to 300 MB/s. |
| Kafka | 8 brokers of 2 or 3 cores, one replica, no fsync. |
| store | SeaweedFS with one filer, 6 or 28 volume servers and an S3 gateway on each worker machine; one replica. |

The runs with 1,000 workers and those under [Backpressure](#backpressure) used an earlier build, 4 brokers of 8 cores and 8 to 18 volume servers.

### Throughput by machine count

Each machine has 2 cores and one worker, and the job drains 30 million readings of 400,000 meters per machine. *Linear* is the sum of the same machines' rates when each runs a job of its own at the same time.
Rates are in million readings/s. One run of each size was verified, and all others had the same digest of every key's records in order.

| machines | 1 (each of the 16) | 4 | of linear | 16 | of linear |
| --- | --- | --- | --- | --- | --- |
| `join=broadcast`, from 20% to 80% of the input | 0.42 to 0.69 | 2.23 | 93% | 8.57 | 95% |
| `join=broadcast`, all of the input | 0.41 to 0.66 | 1.86 | 81% | 7.00 | 80% |
| `join=keyed`, from 20% to 80% of the input | 0.31 to 0.57 | 1.20 | 59% | 3.87 | 51% |
| `join=keyed`, all of the input | 0.27 to 0.50 | 1.07 | 63% | 3.30 | 51% |

**The keyed join reaches half of linear on this network.** It sends each reading to another machine twice, and most of the loss is the tunnels' CPU time:

| `join=keyed` | 1 machine | 16 machines |
| --- | --- | --- |
| Weir's CPU time per reading | 2.3 µs | 2.6 µs |
| that of the tunnels, the gateway and the system | 1.3 µs | 2.7 µs |
| CPU in use or withheld | 93 to 100% | 58 to 88% |

Keys are divided equally, so the busiest machines set the rate. Both at 88% were the second slowest and the one with the largest feeder. Use a broadcast join where the table is small.

### 1,000 workers

1,000 workers of 96 MiB and one thread ran 1,112 tasks on 25 machines of 8 cores, at 50,000 readings/s with 30 s windows and exact output.

| figure | value |
| --- | --- |
| deployment | 14 s |
| checkpoint p50: markers, write | 90 ms, 140 ms |
| alert delay | at most 0.8 s once warm |
| window delay p99 | 1.4 s |
| killed worker; destroyed machine | 2.0 s; 7.6 s |
| leader | 0.21 cores and 295 kB/s; at a tenth of the load 0.19 cores and 302 kB/s |

### Backpressure

These runs have 400 workers at 2 million readings/s, no history, and exact output. A savepoint was being copied in the store during both.

| scenario | result |
| --- | --- |
| the worker of one join task runs for 10 ms of every 100 ms | The sources slowed to 1.5 million readings/s, `job status` named the task, and its worker's memory stayed at 333 MiB. Sampled each second, the last commit was less than 1 s old. After 22 s the task moved, and the job caught up in 4 s. |
| `feeder-events` is silent for 60 s (`--workload gridcheck.workload.measured.LaggingFeederLoad`) | The joins held 2.3 GB and then paused the sources; the last commit stayed less than 0.9 s old. The job caught up in 62 s, with up to 13 s between commits while it closed the delayed windows. |
