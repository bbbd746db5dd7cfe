# Many small jobs beside a declared region

**Problem.** Beside 50 jobs of one task, the grid job's alerts took 5.8 s at p99, and the workers used 13 of 16 cores for 20,000 readings/s.
[Cheaper commits](commit-path.md#many-jobs) and [sharing Kafka's queue of markers](marker-queue.md) had not been enough.

## The cause

Both attempts assumed 50 shards. The workers' logs showed that each job "of one task" had nine: its source, and a Kafka sink with the default of 8 shards.

- The 400 shards had 2,000 transactional ids. At their lowest rate of one transaction per second, they alone nearly filled the queue of markers.
- The placer spread each vertex over all workers, so each checkpoint of a job wrote 8 objects, and the alert worker ran a shard of every job.
- The placer ignored other jobs, so by its rules all 50 sources ran on the first worker.

The second run below located the delay. The alerts' snapshot, write, commit and publication each took at most 25 ms at p99, and the input's acknowledgment at most 105 ms.
Yet the largest alert delay of most 3 s was 200 to 400 ms, and once 3.5 s. Only the markers follow the publication. The other jobs' publications took 958 ms at p99, so their shards were at the lowest rate.
The broker's request threads used 5.8 cores. The workers' compilers used 2.6, their blocking threads 2.5 and their fetch threads 2.4.

## Options

| option | verdict |
| --- | --- |
| **A region gets at most one worker for each task of its sources and keyed operators, and those with the fewest tasks** | Kept. A checkpoint of a small job is one object. |
| The interval follows a slow sink's publications (`experiments/publication-interval.patch`) | Not kept. It brought the checkpoints down to 207 per second, but not the transactions. With few shards, it would apply only once the queue is full. |
| A lowest rate below one transaction per second | Not built. The small jobs' output would wait for seconds. |
| Keep 8 shards, and send all records to the first until a rescale | Not built. A rescale and a restore would then have to wait for all output, and seven idle shards would still claim and report. |
| **A job with a fixed parallelism of 1 or 2 gets 1 or 4 shards** | Kept. The count stays after a rescale, so a job that starts that small and grows must declare it. From 3 tasks on, and with `auto`, nothing changes. |
| **The leader divides 300 commits per second among the undeclared regions** | Kept. It had gained nothing with 8 shards for each commit. Without it, 50 jobs at 25 ms ask for 2,000 commits per second, and 207 already cost the store 2.2 cores. |
| **Up to 40 ms between fetches, instead of 16** | Kept. It applies only at intervals above 48 ms. |
| **A shard's rate doubles for each 2 s without a transaction** | Kept. It had returned to the maximum, so after a common pause all shards filled the queue, which was the next pause. That would explain the peaks of seconds, but none was traced. |

The budget counts a region while it has committed within two intervals, so 100 jobs with sparse output do not slow a busy one. Each proposal repeats the root's limit, and the leader sends only a different one. A lost message or a new leader therefore needs no state.

## Measurements

`benchmarks/scenario many-jobs` on 32 idle AMD EPYC cores, one run each, all exact. The last two had `--phase-wait 0`, debug logs and a sampler of the threads. The changes were not timed one by one.
[Failure benchmarks](../docs/benchmarks/failures.md) has the standard runs.

| design | alert p99, ms | cores of the workers | of the coordinators | of the broker | commits per second of `main` regions | steal |
| --- | --- | --- | --- | --- | --- | --- |
| 601ff79b | 5,820 | 13.3 | 1.19 | | | 0.58 |
| the placement, the fetch interval and the publication interval | 2,601 | 12.0 | 0.98 | 6.5 | 207 | 1.64 |
| all that was kept | 54 | 7.7 | 1.07 | 5.1 | 300 | 0.05 |

In the last run, the other jobs' publications took 8 ms at p99, so no shard had to lower its rate.

Four cores showed nothing: with 12 jobs, the engine's two cores were saturated with and without the publication interval, at 32 and 33 checkpoints per second.
A variant of `benchmarks/workloads/kafka markers` with 400 shards on those cores delayed the measured shard by 16 s at its start, and did not finish.

## Limits

- Jobs with three or more tasks still have 8 shards, so 50 of them at 300 commits per second would fill the queue as in the second run. `withShardCount` avoids that. One transaction for all shards of a worker would remove it, and was not built.
- The 300 commits are fixed. They suit one leader, whatever the store and the brokers could carry.
- Each job still fetches and decodes the whole topic by itself.
- A narrow job does not move when a worker is added, or when a small region moves to its worker.
- Jobs that are placed at the same time do not see each other's choice. In the simulator, a drain moved all 14 jobs of a worker to one of three others. After five new workers had replaced all others, 50 jobs ran on two.
