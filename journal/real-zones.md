# Alerts through the loss of a real zone

**Question.** Do alerts survive a zone on separate machines, at 2 million readings/s? One machine cannot answer that. There, a silent zone is a stopped process whose kernel still acknowledges packets and accepts connections,
no write is ever lost, there is no round trip between zones, and 32 cores carry three Kafka replicas only at a quarter of the rate. Fetches from a follower have only met fake brokers.

**Method, fixed before the first run.** The small shape in three zones, each with 3 brokers, 2 workers and a coordinator. The store and the load are in a fourth site, as a regional S3 bucket and the meters are outside the zones.
Three runs of Weir without a fault, one of the floor and one of Jet, each of 200 s. Two runs with faults: the zone of the alert worker and the leader is cut off 10 s into a storm for 30 s, and another zone loses its power 80 s later.
`benchmarks/deployment/local --zones 3` rehearsed it at 20,000 readings/s, with exact output.

[Performance](../docs/benchmarks/performance.md#the-reference-deployment) has the runs without a fault. Every output of Weir was exact. The method changed in two ways: the floor and Jet ran twice, since a starved writer fell seconds behind in their first runs, and a third run with faults followed the fixes.

## The machines

The hosts withheld up to 4.8 of a machine's 8 cores, more than it used, and the worst machine changed within minutes. After the first two runs, 9 new machines and the 15 old ones ran a test of short sleeps for 12 s, and the 15 best stayed.
That lowered Weir's alert p99 from 1,382 to 460 ms, and 20 minutes later it was 855. A broker and a writer were replaced later, and the third run with faults had other workers and two other brokers.
So these runs find causes of seconds, and cannot decide a target of 250 ms. The clocks drifted apart by up to 50 ms in 20 minutes, and were set again before most runs.

## What the faults showed

Build A is 96286098. B is 601ff79b with bacc4d81, whose alert region had 4 tasks per operator. C is 7f0dfaa2 with f690f8fe. The volume servers had 4 cores.
The same deployment, for 220 s with `--load '--workload gridcheck.workload.measured.AlertBurstLoad'`: 30% of the readings alert from second 60 to 100.
Between seconds 69 and 79, all packets to and from the zone of the alert worker and the leader are dropped, for 30 s. 70 or 80 s later, another zone loses its power and its unsynced writes, and restarts after 15 or 20 s.
In the second run, that zone was cut off first. The verified output of each run was exact.

Each pair is the largest alert delay and the input's largest acknowledgment delay, in s. The targets are 10 s, and 2 s above the input.

| build | the storm before the cut | the zone is cut off | it returns | a zone loses its power | it returns | steal |
| --- | --- | --- | --- | --- | --- | --- |
| A | 4.5; 0.4 | **8.9; 3.4** | **7.5; 0.9** | 6.5; 5.5 | 7.2; 6.5 | 4.0 |
| B | 4.4; 0.3 | **14.6; 4.1** | **14.1; 7.0** | 5.3; 3.6 | **8.5; 3.4** | 3.7 |
| C | 1.7; 0.2 | **10.6; 5.6** | 3.4; 2.8 | 5.3; 3.4 | **12.8; 10.5** | 2.7 |

| run | finding | change | next run |
| --- | --- | --- | --- |
| 1 | When the zone returned, its former alert worker initialized its Kafka producers again, and only then read that a later attempt owned the shards. It aborted its successor's transactions for 5 s: alerts took 7.5 s, and the input 0.9. | A writer reads the committed progress before it fences. | No fence in either later run. |
| 2 | While a partition of the feeder events waited for Kafka's failover, all readings moved into the join's state after 750 ms. Checkpoints of 100 to 330 MB took 3 s and more, which doubled the stall. | [They stay in Kafka](join-wait.md) for up to 30 s. | The zone's return cost 0.6 s above the input, instead of 7.2. |
| 2 | The checkpoint log's leader was in the lost zone. After Kafka's failover, the recovery waited 0.5 s and then took 2.6 s to find its base. | [A retry after 20 ms, and a shorter log](checkpoint-log.md). | The standby ran 4.0 s after the cut, instead of 6.7. |

On one machine, none of these had appeared: a stopped process never returns with a failed call to repeat, and a quarter of the rate makes the waiting readings small.

For the first finding, the alternative was to let a writer reopen only after a fresh word from the leader. That needs no read, but committed output would then wait for a majority that it does not need.
The read costs about four round trips for each opening; it was not timed.

## What stood in the way

In the third run, the standby ran 4.0 s after the cut, and the largest delay was still 10.6 s, 5.0 above the input's.
**The region has little capacity to catch up in a storm.** That has 600,000 alerts per second. Afterwards each of the four shards published 4 to 5 MB in 0.7 to 1.2 s, and a checkpoint of 12 to 20 MB took as long, so the delay fell by only about half a second per second.
Even before the cut, the storm's alerts took up to 1.7 s. The next section has the cause.

The return of a zone delays the input itself by 3 to 10 s, probably while Kafka moves its leaders back. That was not examined.

## Concurrent appends

**Question.** The third run's logs show that a checkpoint of 4 to 10 MB took 0.3 to 0.7 s even before the cut: 13 to 15 MB/s, which is the storm's own rate. Its fragments went to the log one after the other, and each waited for its replication.
Do four concurrent appends give the region the capacity to catch up? One machine has no round trips between replicas, and carries a quarter of the storm.

**Method, fixed before the first run.** The small shape again. The builds with and without that change alternate, three times each, in runs of 125 s. The zone of the alert worker and the leader is cut off at second 70, for 30 s.
Runs of 200 s without a fault follow, up to three.

[Performance](../docs/benchmarks/performance.md#a-zone-fails) has the runs with the change. Those without it, on commit 386ec4ed, alternated with them on the same machines. The volume servers had 2 cores. Times are in s.

| run | build | largest alert delay; the input's | first second with alerts within 1 s | MB/s of the checkpoints above 2 MB | full collections in the workers | steal |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | concurrent appends | 10.1; 4.3 | 102 | 25 | 3 | 1.8 |
| 2 | neither change | 17.7; 2.6 | 104 | 18 | 3 | 2.6 |
| 3 | concurrent appends | 6.1; 2.7 | 79 | 34 | 3 | 1.4 |
| 4 | neither change | 8.6; 2.7 | 95 | 19 | 3 | 1.2 |
| 5 | concurrent appends, and rarer collections | 7.1; 2.6 | 81 | 23 | 0 | 1.2 |
| 6 | neither change | 14.3; 2.9 | 102 | 20 | 2 | 2.2 |
| 7 | both changes, in commit 1f156698 | 5.7; 3.0 | 77 | 24 | 0 | 1.9 |

Without the change, the region caught up only when the storm ended, at second 100, or just before. With it, that took 8 to 12 s, except in run 1.

**A full collection caused a second failover in run 1.** The standby paused for 874 ms, 15 s after it had taken over, and was judged silent. Run 4 logged the cause of such pauses: `CodeCache GC Threshold`.
The JVM collects the whole heap once the compiled code has grown by 15% of its cache, which is 36 MiB, and a standby that starts to run a storm crosses that. The earlier runs on these machines have such pauses too, of up to 1,191 ms.
The threshold is now a sixteenth of the worker's memory, from 36 to 144 MiB. That postpones the collection and does not prevent it: a worker that loads many versions of a job still has one. Run 5 had the setting as a JVM option.

**Rejected by reasoning:** sending a large record to the store at once, which `FallbackWrite` could do. A commit would then wait for the leader's listing, so an outage of the store that began in a storm would stop the alerts.
Pipelining on one connection gains nothing, since a broker reads its next request only after it has answered the previous one.

**What stands in the way of 2 s above the input.** Four appends carry 1.2 to 1.9 times the bytes of one, not 4 times. Each is synced, and the brokers are catching up too; which of these limits them was not measured.
So the 3 s of alerts that wait for Kafka's failover still take 2 to 3 s more. In run 3, the sources also noticed the fenced brokers a second after the sinks did.
The windows of the close at that time took up to 17 s: `main` recovers, and 11 to 16 s later restarts again to leave the alert worker.
