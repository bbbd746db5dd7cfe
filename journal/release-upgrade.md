# Stored jobs that a release refuses

Release 0.4.0 refuses graphs that earlier releases ran: a missing `EventTime`, an order that no sorter keeps, and a reliance on `weir.confirm-time-jumps` or `weir.detect-tombstones`.
The planner sees only submissions and updates. A job that runs at the upgrade is deployed from its stored plan, so it would continue under rules that it never declared.
It must read nothing, and still reach a checkpoint with empty channels, since a correction that adds an operator changes the edges.

## Options

| option | result |
| --- | --- |
| Keep the old rules for old jobs, as 0.2.0 did with the two parameters. | Each rule stays in the runtime for ever, and a job of 0.1.0 silently kept deleted keys. |
| The leader plans each job, and then stops a refused one, as it did for the routing of 0.1.0. | The job reads and commits under the new rules until the answer arrives. Planning also contacts every source and sink, so an outage would delay the stop. |
| The leader deploys no old job before it has planned it. | Every upgrade waits for all destinations, and the result must be stored. The refused job still needs an attempt to empty its channels. |
| The attempt fails at its start. | Nothing is read, but the channel state stays, and a failing job accepts only an update that keeps its tasks. |
| **The source task runs the planner's graph checks, and does not poll if they fail. The leader asks for the same result, and stops the job.** | Chosen. Safety depends on no message and no stored flag. The stop is the ordinary one. |

`GraphChecks` has the checks, which need only the graph and the stored plan. They cover all regions, or one region would read on alone.
Plans of this release have no `InputRules`, so that component marks a plan as unchecked. `ReleaseUpgrade` asks once in each leadership period, until the job's next update.
The refusal is not stored: a stored stop error means that the job's code must not run, and forbids the attempt that empties the channels.

## Decisions

- **The update must declare the former rules.** Otherwise `job resume`, or a restore of the savepoint with the old JAR, would change them silently.
- **No cut.** Regions that read nothing cannot reach equal offsets. A declaration of the former behavior gives equal results at any offset, and Weir cannot check that the update does no more.
- **A stopped job is not started.** Its savepoint may continue elsewhere, and an attempt would claim the sinks. Only `job resume` empties its channels.
- **A file may gain an `EventTime`.** The update rules refused any change to `withBoundedDisorder`, which left a file of versions without a correction that keeps its state. Its stored log time is 0.
- **A position without a log identity stays without one.** Each checkpoint stores the identity that the reader reports, so the attempt that empties the channels would have adopted the present log for a position of 0.1.0.
  The source omits those identities until `accept-log`. The rule also covers files and custom readers.
  It first applied to every missing identity, and stopped a new job after an update: a copy of a shared source that has read past a cut within one poll reports none.
  It was then limited to plans of 0.1.0, which let such a position of 0.2.0 or 0.3.0 adopt any log. `LimitedReader` now keeps an identity at a cut, so the rule applies to every plan of an earlier release.
  The plan's initial identity is no substitute: 0.2.0 has none, and a repair may have moved the source to another log since.
- **The stop keeps the evidence of the earlier release.** Regions that it left at unequal offsets cannot repeat its decisions on jumps, which a source notices by a missing section. A source that reads nothing writes none, and leaves that check to the corrected job.
- **An unknown `delete.retention.ms` is 0.** A key decoder is refused without `DescribeConfigs`. Another source records each gap as a possibly expired tombstone, for an update that adds a decoder.

## Fixtures

`ReleaseUpgradeTest` copied each topic's records into a new broker. Kafka assigns topic ids at random, and a position also names its last batch, so every job needed `accept-log`, and no stored identity was ever compared.
The fixtures of 0.2.0 and 0.3.0 now contain the brokers' directories without their indexes, which adds about 0.3 MB to each. They were recorded again from the same commits.
