# Five times the load

**Question.** Does the grid job keep its alert delay and its cores per reading at 10 million readings/s from 40 million meters, with three Kafka replicas?
One machine cannot answer that: at 2 million readings/s, the brokers, the load and the engine of the small shape already occupy 30 cores. The alert region also spans several workers only at this rate.

**Method, fixed before the first run.** Three zones, each with 5 brokers, 5 workers and a coordinator, and the store and the load in a fourth site. Each run lasts 200 s, with three closes.
One run at 2 million readings/s gives the cores per reading on the same machines. One run of Weir and one of the floor follow at 10 million. The bottleneck that they show is fixed, and Weir then runs three times, as far as the machines are available.
`benchmarks/deployment/local` rehearsed the options at 20,000 readings/s.

[Scaling](../docs/operations/scaling.md#five-times-the-rate) has all runs. The method changed: the runs' bottlenecks were in the deployment, so each run after the first changed that and not Weir.
The run at 2 million readings/s moved to the small shape.

## What each run showed

| run | finding | change |
| --- | --- | --- |
| 1 | One of six writers was saturated and started 6 s late, which set the alert p99. | Eight writers, and 10 s more before the load. |
| 1, 2 | A close wrote 2.7 to 4.0 GB to six volume servers, which took 380 MB/s. Tasks fired for 0.15 to 0.45 s, and waited 2.4 to 6.5 s for the checkpoints' byte budget. | 18 volume servers. The wait fell to 1.3, 1.8 and 3.9 s, and the closes from 8.2 and 6.3 s to 5.2, 5.6 and 8.0 s. |
| 2, 3 | Every 22.5 s, alerts took 570 to 900 ms, and the input's acknowledgment rose with them. That is the time in which a partition fills a segment of 32 MiB, which `--retention` sets. All 256 roll at once. | No retention, and Kafka's default segments. |
| 4 | The periodic peaks were gone. But the topics were created before four brokers had registered, and another ended with a disk error at second 184, probably for want of space. The verified output was still exact. A writer lost 3.2 of its 8 cores. | None: no machine time was left. |

The floor's run had the same mistake, with two unused brokers.

## Where the cores go

In run 2:

| threads | cores | ns per reading |
| --- | --- | --- |
| event loops of `main` | 8.3 | 830 |
| event loops and I/O threads of the alert region | 4.0 | 400 |
| Kafka fetches of both regions | 2.3 | 230 |
| the optimizing compiler | 1.1 | 110 |
| `main`'s I/O threads and its uploads | 1.3 | 130 |
| all others, and threads that ended between two samples | 3.5 | 350 |
| the coordinators | 0.4 | 40 |
| in all | 20.9 | 2,090 |

The floor, which keeps no state and reads the input once, took 15.5 cores.

## What stands in the way

An alert's own steps are as short as at a fifth of the load: at the median, the markers took 10 ms, the append 22, the commit 10 and the publication 13.
The p99 is set by the slowest of 15 brokers and 8 writers, since a reading waits for its feeder's partition. Each second's largest acknowledgment delay had a median of 133 ms, and the floor's p99 was above Weir's.
