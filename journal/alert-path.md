# The path of one alert

**Problem.** At [the full size](full-size.md), a typical alert took 324 ms, and 190 of them were not measured. The known rows were each phase's own percentiles, so they could not add up.

## Measuring it

`benchmarks/deployment/alert-path` follows every alert whose `ts` is a multiple of 53. A source logs when it passes such a log time, and its next snapshot. A shard logs the steps and offsets of each transaction.
The writers record the acknowledgments and arrivals, and the alert region's machine joins them, with the clocks corrected. A part counts only the time by which it ends after all earlier ones, so the parts add up.
Kafka's markers and the consumer's fetch are one part, since a consumer sees no marker. The lines' cost was not timed: one for each transaction, and a few per second for each source task.

Two runs with 400 workers and 2 million readings/s, before the changes below. They had no history, windows of 60 s and quiet hosts, so they were three times as fast as the earlier ones. Means in ms, of the alerts from p40 to p60 and above p99:

| part | 8974c87e: typical | slowest 1% | 923f6c3d: typical | slowest 1% |
| --- | --- | --- | --- | --- |
| the input's acknowledgment | 12.8 | 38.1 | 19.3 | 47.5 |
| the next heartbeat, and the slowest one's acknowledgment | 9.8 | 11.8 | 12.5 | 44.5 |
| its fetch, and the join's release | 3.8 | 37.4 | 2.3 | 1.3 |
| the reading's fetch | 3.3 | 46.1 | 2.0 | 2.8 |
| the wait for the next checkpoint | 8.2 | 56.9 | 7.0 | 29.0 |
| its markers | 4.8 | 41.3 | 3.8 | 7.3 |
| the append to the checkpoint log | 17.5 | 48.9 | 12.8 | 30.8 |
| **the commit** | **21.7** | 38.1 | **18.6** | 29.7 |
| the rest of the transaction's write, and the wait for its turn | 6.3 | 27.4 | 9.3 | 53.7 |
| `EndTxn` | 9.1 | 16.0 | 10.9 | 23.4 |
| the transaction's markers, and the consumer | 7.0 | 7.2 | 9.2 | 17.1 |
| in all | 104.4 | 369.2 | 107.6 | 287.0 |

In the first run, the slowest 1% was the first close and its speculation, and was mostly in the worker. In the second, it was spread over the run and over Kafka's writes.

## The coordinator's pause

The commit is two round trips of 3 ms. With 512 connections, a coordinator's network thread [paused for 4 ms](scale.md) before each selection, and a commit passes it four times.
That was meant for 512 workers. But a worker answers the leader's requests on a second connection, so 400 reach it. The connections were not counted on the cluster; this follows from the code.

| option | verdict |
| --- | --- |
| count the peers instead of the connections | It leaves the delay to larger clusters. |
| no pause while a peer is busy, or a second selector for quiet ones | Not built: more mechanism than the gain deserves. |
| **no pause** | Chosen. The pause and another change had together saved 0.1 cores of a leader with 1,000 workers. |

Three bare networks on loopback passed a message as a commit does, with 800 connections to the leader. The medians of 200, alternating on a saturated machine, were 20.0, 17.0 and 16.4 ms with the pause, and 3.6, 2.0 and 2.7 without.
`ManyConnectionsTest` counts the thread's sleeps.

## Slow brokers on one machine

`ROUND_TRIP_MILLIS=3:30` with `FrequentAlertLoad` at 40,000 readings/s gives replicated writes of 37 to 49 ms, and an alert about as slow as on the busy hosts. The runs used `benchmarks/deployment/node` with three warm brokers and a directory store,
on 12 cores of a shared machine, for 30 s after a warm-up of 15. Every output of Weir was exact. They are in their order, with the parts' means over all alerts:

| build | p50, p99 | input's p50 | reading's fetch | checkpoint's markers | wait for the write's start | transaction's markers | a write's start after the previous `EndTxn`: mean, p90 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 97d641dd | 335, 581 | 59 | 3.0 | 10.4 | 6.1 | 71 | 9, 30 |
| continuous fetches | 299, 450 | 58 | 1.4 | 4.3 | 3.1 | 49 | 4, 12 |
| and two registrations ahead | 305, 496 | 61 | 1.3 | 5.7 | 0.9 | 49 | 2, 2 |
| 97d641dd, on a busier machine | 383, 847 | 74 | 4.8 | 26.5 | 0.7 | 66 | 5, 16 |
| both changes | 327, 503 | 65 | 1.2 | 7.8 | 1.1 | 52 | 2, 2 |
| continuous fetches | 329, 546 | 58 | 1.0 | 4.0 | 9.1 | 72 | 11, 39 |
| the floor | 414, 614 | 54 | | | | | |

**The totals vary by more than either change gains,** and each build ran only twice. The parts show the gains:

- **Continuous fetches: about 8 ms.** A partition with a deferred record was fetched only at its release, and each snapshot waited for the slowest such round trip. Fetches that last 8 ms on average are no longer postponed.
  The first draft took 4 ms. A waiting fetch on one machine lasts that long too, so it would have doubled the fetches there; that was reasoned.
- **Two registrations ahead: 2 to 9 ms.** The check of an id's markers and its registration take as long as a transaction's write, so one transaction of lead was often too short.

Three more runs were to compare the pause, with a constant round trip of 3 ms and 520 idle connections. The host withheld a fifth of the machine, and they are useless: a p50 of 275 ms with the pause, 1,268 without, and 645 without any change, at an input's p50 of 52, 298 and 116.
The first had replicated writes of 32 ms, so the brokers' lack of CPU time explains much of the table above too. A first run at `9:70` had writes of 73 ms, and alerts of 632 and 952.

On one machine without delays, `benchmarks/grid delay --rate 300000 --duration 40` used 4.07, 3.76 and 4.11 cores with those two changes, and 4.28 and 3.98 without; two more runs without them hit a time limit.
The machine was too busy to compare the delays: p50 was 79, 48 and 69 ms against 142 and 54. A run with a killed alert worker had exact output.

## The result on 400 workers

One run of b34e5af0, which also has other changes, on other machines than the first two. Its output was exact in the verified sixteenth of the keys.

| part | typical | slowest 1% |
| --- | --- | --- |
| the input's acknowledgment, and the slowest heartbeat | 26.1 | 117.1 |
| the fetches, and the join's release | 5.3 | 15.6 |
| the wait for the checkpoint, its markers and its append | 23.4 | 33.1 |
| **the commit** | **7.9** | 30.7 |
| the rest of the transaction's write, and the wait for its turn | 4.1 | 119.9 |
| `EndTxn`, the markers and the consumer | 17.6 | 78.7 |
| in all | 84.4 | 395.0 |

The commit fell by 11 to 14 ms, and the wait for the previous transaction by 4. The coordinators used 0.7 cores instead of 0.5 to 0.6.
The continuous fetches show no gain with these quick brokers. **The worst writer's p99 of 362 ms misses the target of 250,** and is above the 277 and 260 of the first two runs. Four fifths of those alerts' time is in Kafka's writes, and why they were slow was not traced.

## Not adopted

| option | finding |
| --- | --- |
| A transaction waits for a late checkpoint as long as its repetition would take, instead of 100 ms (`experiments/longer-commit-wait.patch`) | The guess was that those aborts make the tail. At `1.2:60`, p50 and p99 were 587 and 2,843 with it, between runs with 628 and 1,857, and 547 and 1,512. It had 2 aborts, and they 5 and 4, in over 1,000 transactions. |
| The worker asks the followers for their term itself | Reasoned. It saves one round trip, and needs a new message. With slow brokers, the transaction's write already hides the commit. |
| A third transaction in flight, or writes that do not wait for the previous one's replication | Reasoned. `EndTxn` and the five ids would limit the cycle to three quarters of the present one. A recovery of 0.4.0 checks only two unconfirmed transactions, and fences only five ids. |
| A checkpoint starts when the shards are free, which merges two waits | Estimated at 6 to 10 of 335 ms. Every shard would wait for the slowest. |
| `EndTxn` before the records are replicated; markers that the shard writes itself; [no transactions](kafka-sink.md#the-delay-of-a-small-transaction) | Each saves one or two replicated writes, and gives up Kafka's fence or its durability. |

Another wrong guess was that the sink's queue would be the largest wait on the cluster, as it was here. One machine has too few connections for the pause.

## What stands in the way

No replicated write has left the sequence. An alert still waits for about 2.4 until the slowest heartbeat has arrived, for 1.6 until its checkpoint is durable or 3 until its records are, and for 2.3 in `EndTxn` and the markers.
With writes of 35 ms that is about 270 ms, of which the input alone takes 90. So 120 ms needs writes of about 12 ms, which the quiet hosts had.
The leader paused for 19 ms every 2 s in collections, and the alert worker for 5 ms five times a second; neither was changed.
