# Standbys and warm moves

**Problem.** At 500,000 readings/s, a killed alert worker cost 596 ms, a silent one 3,687 ms, a silent leader 2,783 ms and a job upgrade 1,635 ms. A planned move loaded its state after the old tasks had stopped.
docs/benchmarks/failures.md has all runs after the change. Figures from *four cores* below are from a shared machine, with the broker and the load on the same four cores, and show only causes.

## One mechanism

| question | choice | alternative |
| --- | --- | --- |
| what a standby is | A worker that repeats the preparation of a planned move without end. The attempt that follows is an ordinary one. | A second active copy needs no switch, but chunk boundaries depend on timing, so two copies cannot share a sink. |
| where it is recorded | Nowhere. Its keepalives name the region, and every replica hears them. | In the region's record, each change of a standby would be a write to the store and the log. |
| how loaded state continues | A store's entries are a function of its manifest and the concatenated bytes of its deltas. A later snapshot continues the load if its bytes begin with the applied ones. | Comparing checkpoint ids would need the lineage of attempts. Comparing only blob locations fails at once, since the log merges its small deltas, so the last 32 KiB are kept and compared. |
| the collector | No pin. A round that loses the race fails, and the next one reads a later checkpoint. | A pin costs a PUT and a DELETE each second, and needs an expiry. It would also save nothing: the collector deletes a delta only after it has left the log, and then the load restarts anyway. |
| memory | Prepared state spills at three quarters of the budget, before running tasks pause. | Dropping it would load it again every round. |
| placement | The leader places once, prepares, and uses that placement while its workers are available. | Placing again at the switch can choose other workers than those that have loaded. |

A flush, or a delta that leaves the log because its namespace was logged whole, restarts the load. Applying the later deltas regardless would be right within one lineage, but nothing in a snapshot proves that.

## Detection

A pause of 300 ms must change nothing, and a silence must cost 1 s with the failover. That leaves 450 ms, with a keepalive every 50 ms.
Heartbeats could not serve: they pass through a mailbox on the event loops, and each costs a replica the handling of all its attempts.

- The standby is the witness that the leader itself was not paused. The timeout counts only while the witness is regular, because a leader that wakes reads its sockets in any order.
- A new sender starts with an assumed gap of 500 ms. Without it, the shortest timeout applied just when a process compiles most.
- Ratis's follower sleeps for an election timeout and only then checks for silence, so 1.2 to 1.6 s became up to 3.2 s. Lower timeouts would also make a loaded leader step down.
  The replicas use the same keepalives instead, and the election that a killed leader already caused. It skips the pre-vote, so a majority must report the silence first.
  The candidate also writes a probe to the store. A vote needs the store, so during an outage its term deposed a briefly paused leader, and no successor could be elected.

**Mistake.** The first verdict expired only the worker that it named. In a silent zone the region had two workers, and the second was replaced 2.9 s after the first. A verdict now expires every worker whose keepalive is overdue.

### A starved worker

A worker that ran a tenth of the time cost 1,522 ms, and its verdict came after 1.5 s. The heartbeats' stall score needs 1 s to reach its threshold, which one pause of any length must not reach.
Half of the workers then had to be free of stalls for 3 s, which one collection pause undid.

| option | finding |
| --- | --- |
| a lower threshold | One pause of 400 ms would move the region, although the silence timeout tolerates it. |
| infer it from the keepalives' gaps | They grow only from 50 to 100 ms, like the jitter of a network. |
| a starved worker withholds its keepalives | Needs no rule on the leader. But its next heartbeat makes it available again, and the controller's doubling delay would not limit a starvation that follows the region. |
| **keepalives carry the score without its longest pause** | Chosen. It is another input of the same controller, with the standby as the witness. On four cores, the verdict came after 541 ms instead of 2,073. |

The earlier verdict broke a case: the host's other workers had not yet reported their stalls, and kept their tasks. A starved worker is now also avoided if it reports after the verdict.

## Cold coordinators

These timelines had a log line for each request to S3 and Kafka, on four cores.

| fault | timeline | cause | change |
| --- | --- | --- | --- |
| a silent leader | election at 502 ms, record written at 760, leading at 1,366 | The adoption read the checkpoint log, because the alert region's version was below the job's, as after lost entries. Any rollback of `main` leaves it so. This was the unexplained difference between 868 and 1,448 ms. | It compares the job's versions. The new leader led at 890 ms. |
| a killed worker under a new leader | fence at 33 ms, first Kafka request at 466, deployment at 619 | The classes of Kafka's client. Only a leader that had verified a new binding had loaded them. | Each replica rehearses the reads of a recovery once. The deployment came at 307 ms. |
| the same | 40 requests for one checkpoint object of 48 kB; the tasks ran after 172 ms | Each blob was a request. | A small object's blobs come with its index: 2 requests, and 104 ms. |

A first leadership still defines about 670 classes, of which 390 are lambdas. Loading the coordinator's classes early would therefore gain little, and was not built.

## Loaded state was not the delay

With state and detection in place, a run with 8 engine cores still gave 810 ms for a kill, 1,613 ms for a silence and 2,416 ms for an upgrade. The tasks ran 72 to 110 ms after the deployment,
and all alerts of the following second arrived together. The guess was a wait in the source. A compiler log showed instead that the standby defined the region's copies of the source and join loops
at its first record, and had optimized them 0.8 to 1.4 s later on four cores. Those copies are per consumer class, so running `main` on the same JAR does not compile them.

| option | verdict |
| --- | --- |
| create empty tasks, as the warm-up does | loads classes, and compiles nothing |
| decode records without calling functions | leaves the copies cold |
| run the whole region | repeats the side effects of its functions, and needs sinks that claim nothing |
| a dry run of the source tasks, if all their operators are shared with another region | chosen: such operators already run twice, and must have no side effects |

Three things failed at first. A dry run at the job's start read no record, so it now repeats until one has read a million. One that followed the loading of a JAR found its checkpoint collected, so it starts with the next round.
And its links did not split bundles, which the receiver then read as a watermark.

With dry runs, on 16 engine cores and with a checkpoint log, the three figures were 448, 837 and 901 ms. The machine differed too, so the gain of the dry run alone is unknown.

## The sink's claim

A shard's claim is about 30 sequential requests, and took 344 to 425 ms in that run. Ten of them checked the markers of five producers one after another; four of those checks now overlap.
The publisher's backoff reached 1 s during a broker's failover, and now stays at 200 ms for the first 10 s. Neither was timed alone.

**Connections are not kept open.** A connection pool belongs to one attempt, so that each attempt reads the credentials again, and the fencing requests cannot be sent early. On four cores, the first response of a claim came after 25 ms of 580.
With TLS and SASL across zones the share will be larger; that was not measured.

## Updates

An update halted a small region for up to 3 s while `main` emptied its channels or published a window close. It is now released after 0.5 s, and halts again once `main` is ready.

## The phases of an upgrade

Two timelines of an upgrade on four cores, at 10,000 and 5,000 readings/s, timed its phases apart. They are in ms, and show only the proportions.

| phase | first | second | what it waits for |
| --- | --- | --- | --- |
| the cut | 441 | 548 | four and three aligned checkpoints of `main`, one after another |
| the fence and the next record | 315 | 507 | mostly the leader's read of the checkpoint log: 164 and 321 |
| the start of the tasks | 177 | 157 | |
| the claims of the alert shards | about 1,000 | about 780 | about 25 requests in sequence for each shard, on a broker with one or two cores |

A cut needs two rounds: one to learn the offsets, and one at the highest. But the second marker reached a source together with its limits, so the snapshot preceded the reading, and a source of `main` fetched only every 100 ms.
A source now fetches without an interval during a cut, and its snapshot waits up to 200 ms for the records below the limits. Two upgrades then took two rounds each. Their delays, of 2,785 and 1,544 ms, came from cores that also ran the simulator.

| further option | why it was not built |
| --- | --- |
| An ordinary checkpoint of `main` just before the cut | At 2 million readings/s, the first round writes all of its changes since the last checkpoint while the alerts wait, for up to 0.5 s. This is the next step; it needs a request from the leader that does not halt. |
| Taking the halted checkpoint as the base, without reading the log | A halt expires after 3 s, so only the search after the fence proves that no later checkpoint is durable. |
| Claiming the shards before the fence | A claim fences the running attempt's producers. Only its first requests, for metadata and the committed progress, could precede it: 380 to 440 ms of the second timeline. That needs connections that outlive an attempt. |

The claims are also the longest phase after a killed worker.

## Open

- **A kill misses its target,** with 448 ms. The verdict came after 36 ms, the deployment after 198, the first commit after 259 and the claims after 399. The leader's step, which reads the checkpoint log, took 73 and 91 ms in the same run's later failovers, and 162 in this first one.
- With the changes above, a kill, a starved worker and a killed leader have one run each, on 10 cores: 876, 1,124 and 538 ms. The input's own acknowledgment took up to 812, 368 and 520 ms there, so they need runs on a whole machine.
  The kill's verdict came after 23 ms, its deployment after 175 and its tasks after 236. The claims of 16 shards follow, with about 400 requests, of which 160 check markers and could be batched.
- **An upgrade at 2 million readings/s misses its target,** with 1,538 ms. Its tasks ran 168 ms after the deployment and read nothing, so state is not the cause. That run preceded [the shorter cut](#the-phases-of-an-upgrade), and its phases were not timed apart.
- A rescale with 2.2 GB of state read 129 and 165 MB on two workers after the switch, although its last round had taken 19 ms. A restarted load is the likely cause.
  Continuing each namespace whose runs and deltas are unchanged would save part of that, and was not built: a pane that is logged whole must be read again anyway.
