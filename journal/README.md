# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. It describes the code of its time; [the manual](../README.md#documentation) describes the present.
[bugs/](bugs) has the causes and fixes of single bugs, and [experiments/](../experiments/README.md) the code of rejected designs.

## Checkpoints and recovery

- [Markers, credits and recovery](checkpoint-protocol.md)
- [When to checkpoint, and how much to fire](pacing.md)
- [Bounding a channel in its consumer's time](drain-limit.md)
- [Checkpoint regions](regions.md)
- [A Kafka topic as the durable write of a small region](checkpoint-log.md)
- [Cheap commits](commit-path.md)
- [Sharing Kafka's queue of transaction markers](marker-queue.md)
- [Many small jobs beside a declared region](many-jobs.md)
- [The durable write path](write-path.md)
- [Recovery](recovery.md)
- [Standbys and warm moves](standby.md)
- [The coordinator and operations on a running job](coordinator.md)
- [The structure of the leader](leader-structure.md)
- [Overload: hot partitions, a throttle for the main region, and one placement controller](overload.md)
- [Contention for processors: pacing speculation, and leaving a machine with steal time](contention.md)
- [Operations on a job that makes no progress](job-operations.md)
- [Kubernetes, drains and autoscaling](kubernetes.md)
- [Counters, a job's own metrics, and the history of output age](metrics.md)
- [Cluster identity](cluster-identity.md)
- [Pinning a savepoint of the full history](pinned-savepoints.md)

## Operators, time and order

- [A record is processed at its own time, or is a reject](own-time-or-reject.md)
- [One threshold confirms every jump](one-jump-threshold.md)
- [The sparse logs that release 0.4.0 got right](ambiguous-sparse-logs.md)
- [No vote between stopped and fast clocks](stopped-or-fast-clock.md)
- [Records that are dated far ahead](time-jumps.md)
- [Trusting a source's position and time](source-positions.md)
- [Starting inside a log, and rewinding](start-and-rewind.md)
- [Backlogs whose inputs are far apart in event time](input-alignment.md)
- [Sliding windows, sessions, joins and timers](windows.md)
- [Calendar windows and early results](calendar-windows.md)
- [A time to live for map entries](expiring-maps.md)
- [Wall-clock timers that wait for their input](wall-clock-timers.md)
- [Asynchronous calls](async-calls.md)
- [Versions that the log has lost](missing-versions.md)
- [Records that wait for a temporal join](join-wait.md)
- [A bound for the records that wait for log time](waiting-records.md)
- [Versions that are a large part of the heap](large-versions.md)
- [The order of updates](update-order.md)
- [Graphs whose order a sorter cannot keep](order-refusals.md)

## State and memory

- [Keyed state](state-backend.md)
- [Compact entries, merged in place](window-table.md)
- [Deltas at long checkpoint intervals](state-deltas.md)
- [The cold tier](cold-tier.md)
- [The S3 store](s3-store.md)
- [A worker's buffers](worker-buffers.md)

## Connectors

- [Log matching for sink progress](sink-log-matching.md)
- [Checking a sink's progress](sink-progress.md)
- [Kafka: the clients, the sink's transaction and the transport](kafka.md)
- [The Kafka sink on a replicated cluster](kafka-sink.md)
- [Connections to Kafka](kafka-connections.md)
- [The identity of a Kafka cluster](kafka-cluster-identity.md)
- [Exactly once in files and in PostgreSQL](file-sink.md)
- [CSV: rules instead of samples](csv-rules.md)
- [JSON decoding](json.md)
- [From the socket to the first shuffle](source-path.md)
- [Whole Kafka records, Avro and Protobuf](formats.md)
- [Dropping the events that Debezium repeats](debezium-repeats.md)

## Updates and upgrades

- [Updates and old data: missing evidence is a mismatch](update-evidence.md)
- [Which updates are exact](updates.md)
- [Rolling upgrades](rolling-upgrade.md)
- [Stored jobs that a release refuses](release-upgrade.md)

## Speed and scale

- [What the fixes after 0.4.0 cost the grid job](cost-of-fixes.md)
- [Baseline](baseline.md)
- [Measurements of the first releases](early-measurements.md)
- [Alert delay](alert-delay.md)
- [The path of one alert](alert-path.md)
- [Readings per CPU-second](efficiency.md)
- [Where the replay's time goes](replay-profile.md)
- [Partition runs, so that a replay's keys repeat](partition-runs.md)
- [The output of a window close](window-close.md)
- [Writing a close to Kafka before its commit](prepared-close.md)
- [The duration of one wide checkpoint](wide-checkpoint.md)
- [Storing a close's output during the lead](early-output.md)
- [The CPU time of a window close](close-cost.md)
- [Speculative firing](speculative-firing.md)
- [One checkpoint for a close](close-checkpoint.md)
- [The changes to a close, measured on one machine](one-machine-close.md)
- [The alert worker's cores](alert-worker.md)
- [A cold worker](cold-start.md)
- [Compact batches](compact-batches.md)
- [The shuffle into windows](deferred-frames.md)
- [Flow control and the cost of shm](transports.md)
- [The placement of a small region](placement.md)
- [Many lightly loaded workers](light-workers.md)
- [Dense workers](dense-workers.md)
- [Scale](scale.md)
- [The grid job on the reference deployment](deployment.md)
- [Alerts through the loss of a real zone](real-zones.md)
- [Five times the load](five-times-the-load.md)
- [Where the time goes at the full size](full-size.md)
- [The waits at the full size, before and after](full-size-waits.md)
- [The next limits: 1,000 workers, 50 jobs, and faults at the full size](next-limits.md)
- [Nexmark](nexmark.md)

## Testing

- [Fault testing](fault-testing.md)
- [An hour's soak](soak.md)
- [The method of the failure scenarios](failure-benchmarks.md)
- [Earlier runs on one machine](earlier-scenario-runs.md)
- [Review of the boundary fixes](boundary-review.md)
