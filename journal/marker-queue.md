# Sharing Kafka's queue of transaction markers

**Problem.** Beside 50 small jobs, the grid job's alerts took 3.6 s at p99. Their snapshot, write, commit and publication took tens of milliseconds, and [cheaper or fewer commits](commit-path.md#many-jobs) changed nothing.

A consumer sees a transaction's records only after its marker. Kafka 4.4's coordinator turns the markers that are pending at each wake-up into a request of their own (`InterBrokerSendThread.pollOnce`), and sends a broker one request at a time.
So the queue does not batch when it grows: a broker completes about one transaction per round trip. With five transactional ids for each shard, 50 jobs keep 250 transactions in it, and every other transaction waits for those.

`benchmarks/workloads/kafka markers` shows this without the engine. 50 shards each publish 12 records to 8 partitions every 25 ms, and it measures the delay of another shard's records.

| option | verdict |
| --- | --- |
| The leader divides 400 commits per second among the jobs | No gain [by itself](many-jobs.md): that still exceeded the queue's rate, which depends on the brokers. It also slows jobs with other sinks. |
| One transaction without markers for each shard | Not built. The queue would still hold 50 transactions, and a single job would lose the overlap that [halves its delay](kafka-sink.md#the-delay-of-a-small-transaction). |
| A pause in proportion to the last marker delay | Not built. It needs the delay itself, and so repeated `DescribeProducers` requests, whose answers list the producers of all jobs. |
| **Additive increase and multiplicative decrease of each shard's rate** | Chosen. It needs one bit per transaction, and no agreement between jobs or clusters. |

The bit is whether the markers are there 20 ms plus twice the commit's latency after the commit. That check replaces the one before the id's next use, so it adds a request only when they are overdue.
A late check can only miss an overdue marker, so a starved worker does not slow itself.

Two kinds of transactions never wait. A declared region comes first. And a transaction of 64 KiB is worth its markers: those of a window close wait for the close's own replication, and must not slow it.

## Measurements

`benchmarks/workloads/kafka markers`, with the broker and all shards on 4 cores. These three rounds after a warm-up lasted 10 s each and included the start; the benchmark now runs for 30 s and omits the first 10.

| the 50 other shards | p50 in ms | p99 in ms |
| --- | --- | --- |
| do not wait | 1,082, 819, 1,076 | 1,734, 1,186, 1,533 |
| lower their rate | 2.5, 2.0, 2.0 | 1,027, 633, 1,131 |

One standard run of `many-jobs` at 601ff79b had an alert p50 of 217 ms, where two earlier builds had 1,155 and 1,240. The largest delay of each 2 s was mostly 200 to 400 ms.
But in the last 22 s it was 0.6 to 7 s, so the p99 was 5.8 s and **the target was still missed**. That peak was not traced.

The workers still used 13.3 of 16 cores. A job whose sink waits still checkpoints every 25 ms, and fetches three times as often: up to 2,000 writes per second to the store for the 50 jobs.
An append to the checkpoint log that takes over 150 ms also sends the alerts' checkpoints to that store, as one smaller run logged.
`experiments/publication-interval.patch` lengthens the interval to half of a slow sink's publication time. It was not kept: [the jobs had 400 shards](many-jobs.md), and not the 50 that this page assumes.

## Limits

- Shards that start at once fill the queue before the first check.
- The rate falls to one transaction per second, so more shards than the queue's rate per second still fill it.
- Other applications' transactions, and many declared regions, do not yield.
