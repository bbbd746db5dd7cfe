# Connections to Kafka

**Problem.** A job of 64 source tasks and two sinks of 64 shards opened 1,344 connections to one broker: 5 for each task and 8 for each shard.
At `max.connection.creation.rate=20`, one setup timeout made a shard close all 8 and start again, and 3,200 rows took 167 s.

A broker answers the requests of one connection one at a time. So whatever shares a connection waits behind a long poll, a write with `acks=all` or a commit.

| option | result |
| --- | --- |
| A few connections per worker, with pipelined requests | Not built. A window's large write, or a commit in a partition without enough replicas, would delay every alert behind it. |
| One fetch and one write request for all tasks of a worker | Not built. It merges the tasks' backpressure, and a write request has only one transactional id. |
| Each shard lends its own connections to its five producers | Not built. With three brokers, the five coordinator connections are already fewer than two per broker, and an idle shard keeps them all. |
| A pool whose connections each serve one request at a time (kept) | Below. |

Fetches and writes keep the task's own connection and thread: they need its order, and carry the bytes. All other requests go to a `ConnectionPool`.
Its count follows the requests in progress. A request that finds no idle connection opens one and takes whichever is free first, so a limit reduces the concurrency and fails nothing.

- **One pool per operator and attempt,** not per worker. A burst of a window sink would otherwise take the idle connections of the alert sink, which would wait for a setup.
  It also gives each attempt fresh credentials; a pool that outlives attempts would keep an expired certificate.
- **A pool at most doubles at once.** A silent broker gets one connection, and a start with 640 producers does not open 640.
- **A task's own setup is repeated,** with twice the timeout, while the pool shows that the broker answers.
- **Two requests can share one connection.** The partition count must come from the broker that has just reached the controller, and a bootstrap address may be a load balancer's.

**A wrong guess** was that a pool is harmless under a hard limit. It can take the connections first, and keeps them while it uses them, so shards would never get theirs.
A task whose connection is refused now makes all pools of its process keep one connection for 10 s.

## Figures

The job above, on one worker and one broker that shared 4 cores. The rows were counted every 10 s.

| the listener's limit | connections | all rows within | runs |
| --- | --- | --- | --- |
| none | 496 | 10 s | 1 |
| 20 per second | 377, 366 | 21 s | 2 |
| `max.connections=230` | 195 | 41 s | 1 |

A commit now passes through the pool's thread, which costs two wake-ups. Three alternating runs each, on 4 cores of a busy machine, give the same medians within their spread:

| delay in ms | before | with the pool |
| --- | --- | --- |
| `benchmarks/workloads/kafka sink`, last round, a commit every 25 ms, p50 | 17.7, 17.0, 19.3 | 18.2, 16.1, 13.4 |
| its p99 | 31, 37, 53 | 36, 39, 22 |
| the same, every 10 ms, p50 | 37.6, 30.7, 29.1 | 37.5, 33.4, 30.0 |
| its p99 | 79, 58, 48 | 66, 62, 51 |
| the same in the first round after the warm-up, p99 | 85, 90, 100 | 130, 91, 750 |
| `benchmarks/grid delay --rate 20000`, 2 workers, 20 s, alerts, p50 | 82, 82, 79 | 81, 80, 88 |
| its p99 | 252, 606, 297 | 254, 399, 211 |

The 750 ms did not recur in the other 17 measured series with the pool, and its cause is unknown. TLS, and a rate that saturates the pool's thread, were not measured.
