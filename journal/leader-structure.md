# The structure of the leader

## Problem

`coordinator/leader` had about 70 classes. 44 formed one cycle, and 30 took everything from the service locator `LeaderContext`, so no constructor showed what a class used.
The supervisor of a region had 630 lines, and kept its state in `inTransition`, a nullable `failure` and `restartMillis`, which had a meaning only beside a failure.
It was named `JobSupervisor`, and the job `RegionGroup`. A load controller, a standby and zones would each have added flags to it.

## Packages

[Architecture](../docs/internals/architecture.md#the-leader) lists the result. Each dependency that pointed upwards needed one of these changes:

| dependency | change |
| --- | --- |
| 30 classes on `LeaderContext`, which held the placer, which held the context | `LeadershipPeriod` keeps the mailbox, the clock and the log's appends. The store, the worker table and the others are constructor parameters. |
| a region on its job and its siblings | The reaction to a commit, the plan for an update and the deletion of state moved to the job. The interface `ParentJob` has the rest. A stall's job-wide causes are a value, `JobStalls`. |
| `RootSession` on the job and on `HaltController` | The interfaces `CommitGroup` and `HaltState`. The supervisor closes a session, which used to look up its region's newest record. |
| `CommitVerifier` on `Savepoints` | Both use `CheckpointObjects`. |
| `JobUpdate` on `JobLauncher` | Both use `RecordBuilder`. |
| `LossDetector` on `RegionPlacer`, and that on the planned change | They take a boolean, and a spec with its plan. |

Options that were not built:

| option | why not |
| --- | --- |
| Keep the locator in the lowest package, behind interfaces | The packages would be acyclic, and every class could still reach everything. |
| Regions return their effects, as etcd's `Ready` | A request's result runs its job's listeners at once, and those change other regions. Deferring that reorders log entries and messages, so no trace could have shown that behaviour stayed. `ParentJob` lists the calls that would become effects. |
| Seven packages | Workers' plans are needed by regions, updates and savepoints, and the period by nearly all. Without `planning` and `period`, one of the seven would have become a catch-all. |

`RegionSupervisor` and `ParentJob` still refer to each other, as do `JobSupervisor` and `JointRequest`. Each pair is within one package.

## States

The first sketch had six states. The code had two more:

- `AwaitingSiblings`: a fenced region that has found its base waits for the other regions of a request, for up to the request's timeout.
- `Ended` differs from `Stopped`, which still accepts requests. A transition of a stopped region can fail too, so `Stopped` holds that failure.

Each step of a transition holds the state in which it began. That state has the failure for the next record, and decides where an aborted transition returns.
`allowsSuccessor` is checked by an assertion, so in tests and in the simulator. As an exception in production, it would have been a new way for a leader to fail.

## Names that stayed

Earlier releases' records are read by component name, so `LogEntry.Commit.jobId`, `LogEntry.Fence.jobId` and the snapshot's `jobs` keep their names, although they mean regions.
Format version 1 is looked up by the class's name, so `FrozenSchemas` maps `RegionRecord` to `JobRecord`. The protocol and the runtime still call a region's id `jobId`.

## Evidence

A temporary copy of the simulator hashed each run, and also read every region's status each 300 ms. Seeds 0 to 499 ran with all seven jobs, before and after: 3,500 runs and 57,953,428 events on each side, without a failure.

| digest | runs that differ |
| --- | --- |
| the count of events, and the time of each | 0 |
| the names of the written objects, in order | 0 |
| the length of each message, and the bytes of control messages; the bytes of log entries | 19 |
| the status: state, checkpoint, commit age, error count and stall cause | 16 of those 19 |

The 19 are exactly the runs in which an error message names a file in the simulator's random temporary directory.

Two digests failed, since they differed between two runs of the same code:

- A hash that depends on the order of a message's bytes. It differs in 210 runs, probably because each JVM iterates `Map.of` in its own order, so the table's digests ignore the order within a message or entry.
- With the parallel collector's adaptive sizing, the messages of 236 of 280 runs differed. `-XX:-UseAdaptiveSizePolicy` ended that, presumably by fixing the heap size that each heartbeat reports.
