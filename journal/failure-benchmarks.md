# The method of the failure scenarios

The fault figures came from `benchmarks/grid --faults`, with one broker and a directory store, and from scripts at 3,000 readings/s. Nobody could repeat them, or compare a change with a target.
`benchmarks/scenario` now defines each scenario as options of `benchmarks/grid`. docs/benchmarks/failures.md has the definitions and the current runs, and [another entry](earlier-scenario-runs.md) the earlier ones.

## Decisions

| question | choice | alternative |
| --- | --- | --- |
| silence | SIGSTOP, which needs no privilege | Network namespaces drop packets as a dead machine does, but need root. They were not compared. |
| the zone's broker | Kafka's active controller, the worst case: an election precedes the session timeout | A fixed broker would make the runs bimodal. |
| the length of a fault | the load's last 60 s | After the former 20 s, the node's return was inside the measured range, and the figure mixed two events. |
| the windows' phase | a wait of 0 to 30 s | Consecutive runs of equal length have correlated phases. `ts` is the wall clock, so the windows cannot be shifted. |
| one partition's backlog | one transaction from its own writer thread | Plain writes arrive about as fast as the engine reads, so that no backlog forms. A shared thread would delay the other partitions' input. |
| an hour's backlog | one live load that starts in the past | `backlog` followed by `live` leaves a gap in log time. |
| the exit code of a miss | 0 | A comparison of two commits must keep the runs that miss. |

## What failed

**The measuring consumer stayed with a silent broker.** The first silent zone showed windows 57.6 s late, arriving 0.6 s after the broker woke. I suspected Weir's sink, and then SeaweedFS's object locks.
But the last stable offsets of the windows rose during the silence. Each consumer of the windows has one partition, and so one connection. The largest gap of such a consumer, in two runs each beside a producer whose largest acknowledgment delay was 4.2 s:

| setting | one partition | eight partitions |
| --- | --- | --- |
| `reconnect.backoff.max.ms=100`, `retry.backoff.max.ms=100` | 12.8 s, until the end of the test | 4.2 and 4.4 s |
| `metadata.recovery.rebootstrap.trigger.ms=1500` | 5.1 and 5.3 s | 4.2 s |
| `retry.backoff.ms=20` | 4.0 s | 4.2 s |
| `reconnect.backoff.ms=250` (chosen) | 4.0 s | 4.0 and 4.1 s |

The likely cause is that the client reconnects to its leader before it may request metadata, and then prefers that pending connection for the request. The timeouts thus changed once, after two published runs.

**Live cores do not predict the capacity.** At 1 million readings/s, the alert worker used 2.21 cores and the others 3.45. Bound to 3 cores, which should have carried a quarter of the windows, two workers read 99% of the input:
a saturated worker commits less often and has larger batches. The limit is now half of all the workers' cores, at 2 million readings/s, where whole cores are a finer step. The windows then read 40%. The scenario reports that share, and refuses a run without overload.

**Attempts are numbered per job.** The difference of one region's attempts counts the other region's rollbacks too, so the figure is the job's total.

**Two trials on four cores at once** measured only each other: alerts were 160 s late without a fault. A fault's last line therefore has `usual_alert_ms`, the largest delay before it.

## Limits

- The silent zone's delay was 5.2, 9.5, 5.5 and 6.8 s, so one run shows no gain. The cause of the spread is unknown.
- On two busy cores, the writers of a backlog reached 300,000 readings/s. The hour's backlog needs 1.1 million/s, which has not been tried; a late writer makes the run an error.
- A window close meets an operation only by chance. The time to catch up has a resolution of one window, 30 s.
- The lag in `half-capacity` and the rollback counts are the engine's own reports. All delays are measured from outside.
- SeaweedFS on loopback answers faster than S3.
