# The waits at the full size

[The first runs at the full size](full-size.md) showed machines that mostly wait. This entry measures the changes that followed.

**Questions.** Where do the 190 ms of an alert go that those runs did not measure? With 400 workers, how long do an alert and a close take before and after the changes, beside the floor?
One machine cannot answer that: it has the cores of 4 of the 25 worker machines, no round trip between replicas, and no host that withholds cores from some machines only.

**Method, fixed before the first run.** The full shape in three zones: 25 worker machines with 16 workers each, 9 brokers, 2 million readings/s from 8 million meters. A few more machines are started, and those that wake most slowly from short sleeps are dropped before the first run. The clocks are kept in step.

1. A short cluster without a large store finds the causes, with the work in progress. Its figures are no result.
2. A second cluster alternates c5f77139 and the new build, three times each, and runs the floor once. Each run has new processes, 200 s of load, 60 s windows at a random phase, and 4 slots of 46 windows of history. A sixteenth of the keys are verified.
3. Its last run has all 2 TB and the job's 5-minute windows, on the new build.

All machines were virtual, 3 ms apart, and their processors differed by up to a factor of 2. Seven of 46 machines of 8 cores were dropped in each cluster.
[Scaling](../docs/operations/scaling.md#the-full-history) has the runs of the second cluster. Their new build is b34e5af0.

## The first cluster

| build, in order, without history | alert p50, p99; the input's p99, in ms | each close is published, s | window p99, s |
| --- | --- | --- | --- |
| 8974c87e: one checkpoint for a close, and its output written before the commit | 105, 277; 78 | 3.4, 2.8, 2.4 | 4.5 |
| 923f6c3d: and the byte budget | 113, 260; 93 | 3.9, 2.6, 2.7 | 4.1 |
| c5f77139, with more steal time | 154, 390; 166 | 5.2, 4.3, 3.4 | 4.9 |

It showed three causes that one machine had hidden: [the coordinator's pause](alert-path.md#the-coordinators-pause), [spilled output that was read from the store](prepared-close.md#spilled-packs-were-read-from-the-store), and [the store's three steps in sequence](wide-checkpoint.md).

## The table

Times are seconds after a close is due. A triple is when half, 90% and all of the 25 machines had finished the phase. Each alternating run is shown by its second measured close.

| | c5f77139, run 1 | run 2 | run 3 | b34e5af0, run 1 | run 2 | run 3 | with 2 TB, close 1 | close 2 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **the close took** (the limit is [1.0](full-size.md#the-table)) | 4.8 | 3.9 | 2.6 | 3.1 | 4.2 | 3.4 | 3.8 | 4.2 |
| results computed ahead | 0.2, 0.3, 0.3 | -0.8, -0.7, -0.3 | -0.4, -0.2, 0.2 | -1.2, -1.2, -1.1 | -1.2, -1.2, -1.0 | -1.2, -1.2, -1.2 | -1.1, -1.1, -1.0 | -1.2, -1.2, -1.0 |
| windows fired | 1.4, 1.5, 1.5 | 0.5, 0.6, 0.8 | 0.5, 0.5, 0.6 | 0.3, 0.3, 0.4 | 0.5, 0.5, 0.7 | 0.3, 0.4, 0.4 | 0.4, 0.5, 0.6 | 0.3, 0.4, 0.5 |
| checkpoints | 4 | 1 | 2 | 1 | 2 | 1 | 2 | 1 |
| the last is written | 2.1, 2.1, 2.1 | 1.4, 1.5, 1.8 | 2.1, 2.2, 2.2 | 0.8, 1.0, 1.2 | 1.6, 1.6, 1.9 | 1.3, 1.3, 1.3 | 1.1, 1.2, 1.4 | 1.0, 1.1, 1.5 |
| published | 3.0, 4.5, 4.8 | 2.6, 3.4, 3.9 | 2.1, 2.5, 2.6 | 2.1, 2.4, 3.1 | 2.3, 4.2, 4.2 | 1.7, 3.3, 3.4 | 2.4, 3.4, 3.8 | 2.3, 4.1, 4.2 |
| the long tail, from 90% to the last | 0.3 | 0.6 | 0.1 | 0.7 | 0.0 | 0.1 | 0.3 | 0.1 |
| worker machines up to the 90%, in % of their cores: computing | 24 | 26 | 21 | 23 | 21 | 29 | 29 | 22 |
| sending and receiving | 9 | 8 | 9 | 10 | 8 | 9 | 9 | 9 |
| withheld by the host | 1 | 2 | 1 | 3 | 3 | 1 | 3 | 3 |
| waiting | 66 | 64 | 69 | 64 | 68 | 61 | 59 | 67 |
| what they waited for, in s: the firing, the checkpoints, Kafka | 1.5, 0.7, 2.4 | 0.6, 0.8, 1.9 | 0.5, 1.6, 0.4 | 0.3, 0.6, 1.5 | 0.5, 1.1, 2.6 | 0.4, 0.9, 2.0 | 0.5, 0.7, 2.2 | 0.4, 0.7, 3.0 |
| most cores withheld from a broker; from a worker machine | 2.6; 0.6 | 0.8; 3.2 | 0.6; 0.5 | 0.4; 3.5 | 0.7; 3.0 | 0.8; 0.6 | 0.2; 2.5 | 1.4; 2.9 |

No machine waited for a disk in more than 0.1% of the time. The waits are the differences between the phases' 90% figures.

**The last were the shards of a few output partitions.** In the two closes that were traced, three of the eight partitions ended last: 1, 4 and 7 in one, and 0, 3 and 6 in the other.
In the latter, the quickest partition had its million records after 1.2 s and the slowest after 3.3 s, at an even pace. Partitions three apart should have their leaders in one zone. No broker lost over 0.3 cores then, and the cause was not found.

| the median of each build's nine measured closes, in s | c5f77139 | b34e5af0 |
| --- | --- | --- |
| all windows have fired | 0.8 | 0.5 |
| closes with one checkpoint | 2 of 9 | 6 of 9 |
| the last checkpoint is written | 2.2 | 1.3 |
| half of the machines have published | 2.7 | 2.1 |
| all have | 3.8 | 3.4 |
| window p99 at the consumers, of three runs | 5.7 | 4.5 |

**Weir's own part of a close fell by 0.9 s. The last two rows differ by less than the runs of one build do.** The quietest run was one of c5f77139, and its closes were as quick as the new build's best.
[One checkpoint](close-checkpoint.md), [the write before the commit](prepared-close.md), [the shards' objects](wide-checkpoint.md) and [speculation](contention.md) have what is known of each change's own gain. No change was timed alone at this size.

| one alert, in ms | run 2 of b34e5af0: typical, slowest 1% | run 3 | with 2 TB, before the faults | limit |
| --- | --- | --- | --- | --- |
| **in all,** as means of the sampled alerts from p40 to p60 and above p99 | 99, 359 | 80, 271 | 117, 912 | 30 |
| the input's acknowledgment, and the slowest heartbeat | 30, 174 | 22, 63 | 26, 85 | 5 |
| the fetches, and the join's release | 5, 8 | 7, 26 | 8, 7 | 4 |
| the wait for the checkpoint, and its markers | 13, 22 | 10, 70 | 15, 16 | 0 |
| the append to the checkpoint log | 19, 31 | 15, 33 | 16, 18 | 5 |
| the commit | 8, 55 | 8, 50 | 18, 21 | 3 |
| the rest of the transaction's write, and the wait for its turn | 4, 41 | 2, 13 | 12, 235 | 0 |
| `EndTxn`, its markers and the consumer | 21, 28 | 16, 17 | 23, 529 | 13 |

[The path of one alert](alert-path.md#the-result-on-400-workers) has run 1. With 2 TB, most of the slowest 1% fell into 14 s in which a host withheld 57% of one broker. The leader's machine of 2 cores had a thread waiting for a core in half of those seconds, which may explain the slower commit.

## What stands in the way

- **Of a close in 2.0 s: Kafka.** The shards start to write after 0.1 to 0.8 s, and the slowest partition then needs 2 to 4 s for its million records. Half of the machines are done after 2.1 s. More output partitions would help, but the job's definition fixes them. [Storing the output early](early-output.md) would not, since the commit is no longer last.
- **Of the window delay: the consumer.** It reads a transaction only after its end, and needs about a second more. c5f77139 published in small transactions, which it read meanwhile. So the write before the commit gains far less for consumers than for the publication.
- **Of an alert p99 of 250 ms: the slowest broker.** An alert waits for about six replicated writes in a row, on several brokers, and one of nine that its host starves delays most alerts.

## Wrong guesses

- The earlier 324 ms and 5.2 to 16 s were taken for Weir's. On these hosts c5f77139 itself needs 95 to 135 ms and 2.6 to 5.8 s, so most of the difference to the new figures is the machines'.
- The floor was meant as a lower bound. Its run had the most starved broker of all runs, and was slower than every run of Weir.
- A slowed window worker was meant to backpressure the sources. It ran for 1% of 21 s, and their backpressure stayed at 0% in three samples, since they combine readings until a checkpoint.
- A close in the first seconds of a cold start seemed a new regression. Both builds had one, after 12 and 13 s of load, inside the warm-up: b34e5af0 needed 9.6 s and c5f77139 10.0 s. The watermark was 7 s late, and in the first case one source's machine was 91% busy or withheld.
- Five concurrent builders of the history do not fit into 32 GB. Four were killed, and their parts were built again elsewhere.

## Faults in the run with 2 TB

After its two closes, the run with 2 TB had a nearly stopped window worker and then a killed one. Two more were killed around a last close that heartbeats had caused, one of them during its publication. The first kill delayed alerts by at most 0.5 s, and `main` had caught up within 14 s.
