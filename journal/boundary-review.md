# Review of the boundary fixes

## Method

The fixes for positions, event time, sink progress, updates, update order, store identity and connectors were checked in a separate review, after they were written:

1. The reproductions of the faults were run once each, on a shared and heavily loaded machine.
2. The caveats in the manual's pages on behavior, and the longer Javadoc comments of the public modules, were read. The other pages were searched for caveats.
3. The central classes of each fix were read for variants, and some variants were run, on real processes or in the test driver.

| run | result |
| --- | --- |
| 24 reproductions of wrong output, and 18 of a stopped job | all pass |
| a savepoint that 0.1.0 wrote, in a new cluster: rescaled, restored twice, with a higher lateness | after the fixes below: exact; fails without output; stops, and is exact once the lateness is declared |
| a stopped and a running job of 0.1.0 whose JAR no longer builds its graph, updated to a higher lateness | stop, and are exact once the lateness is declared |
| a restore whose last batch Kafka has compacted | continues, 151 of 151 rows |
| `accept-log` on a recreated topic with the same records | continues, 130 of 130 rows |

## Fixed

| finding | fix |
| --- | --- |
| State of 0.1.0 without its graph accepted a new source for a running window. | The stored edges give each operator's inputs. |
| With a higher lateness, that state fired windows twice. | See below. |
| A savepoint of 0.1.0 that was restored under two job names repeated its output. | Its progress keeps the original job's name. |
| A new window or interval join emitted partial results, and an added component of an accumulator or a stored record was zero. | Refused without `--allow-partial-results`. |
| An update from `readOnce` to `followFiles`, or away from `toBounded`, never read the finished partitions again. | Refused. |
| A temporal join could keep a stale update of a running aggregate as its version. | See below. |
| A node on a copy of the store wrote checkpoints that the cluster lacked. | See below. |

### An unknown lateness

| option | verdict |
| --- | --- |
| require a flag for each such savepoint | An unchanged job would no longer restore. |
| reject all records behind the stored log time | An unchanged job would lose punctual records. |
| read the watermark from the operators' state | Chosen. Timers, sessions and temporal joins stored it, and windows with panes their last result. |

A tumbling aggregation stored only its open windows. A record for an earlier window that ends before the stored log time is ambiguous, so the source fails until the user
declares the old lateness. The bound is taken over all tasks, since a task without keys would otherwise stop an unchanged job.

### Versions from a stateful function

| option | verdict |
| --- | --- |
| the function takes its input in log time order | Exact at every time. Chosen if the function feeds only versions and takes no updates; other consumers would wait for the slowest partition. Its cost was not measured. |
| the join takes versions in arrival order | Wrong behind a deduplication with another key. |
| a result takes the latest position that its task has seen | Delays the versions of keys that have one partition, which were exact. |
| a result takes the latest position that its key has seen | Chosen otherwise. The last update wins, and no version contains a later record. |

### A copy of the store

A challenge that a coordinator answers in the store would keep a worker from starting before the coordinators, and would not cover replicas. Each process instead writes its incarnation to its store,
and a node reads that from its own store before it accepts control or Raft messages. That costs one read for each pair of a coordinator and another process.

### Further variants

| finding | fix | rejected option |
| --- | --- | --- |
| A record misdated by less than 5 minutes, or the first of a backlog, made others late. | See [time jumps](time-jumps.md). | |
| A key with an empty value was a heartbeat. | The decoder gets it, since a format such as Protocol Buffers has valid empty messages. | Always a reject. |
| One broker's stale partition count released the watermark. | All brokers are asked, since a partition's leader knows it. One that is down holds the watermark until another reports it fenced. | A majority, which need not include the leader. |
| Updates that passed a stateless shuffle or a join could end on a stale version. | Refused at planning. The `reduce` that the error names takes them in stamp order. | Changing positions upstream leaves ties, which a shuffle reorders. Inserting the operator changes stored plans. |
| An upsert job of 0.1.0 kept its routing. | The leader plans it again once it runs, and updates it if a sink needs the first shard. | Stopping the sink, whose output must be published before the routing changes. |
| State of 0.1.0 accepted a higher lateness before an interval join. | A record behind the stored log time asks for the earlier lateness, also in an unchanged job. | |
| That state accepted a source that had become unbounded. | A finished partition fails it. | |
| A second restore repeated output once the sink's progress was deleted. | The store records each restore by savepoint, shard and destination name. | Recording every claim, which adds a store write to each recovery. |
| A copy was mounted over a running node's directory store. | An outage while the identity has other inode numbers. | The device number, which a remount changes. |

## The tests against 0.1.0

A regression test that passes on the faulty code checks nothing, so these were compiled and run against the sources of 0.1.0. Test methods that need a newer API were removed first.

| kind | test | adaptation | failure on 0.1.0 |
| --- | --- | --- | --- |
| positions | `SourceContract.refusesAPositionInAReplacedLogOfAnyLength`, for files and Kafka; `ChangedFileTest`; `KafkaSourceTest.continuesAfterABrokerRestartOnlyIfNoReadRecordWasLost` | restores by offset alone, and accepts any `IOException` | no error |
| event time | `SourceSimulationTest.judgesOnlyAReachablePartitionIdle`, `acceptsPunctualRecordsOfAddedPartitions` | the log reports its count through `updatePartitionCount` | a punctual record is late, in 6 of 6 seeds each |
| | `TimeJumpTest.countsEachRecordInItsOwnWindowAcrossRestores` | none | rejects and wrong counts |
| sink progress | `SinkProgressSimulationTest.stopsWhileProgressHasGoneBack` | the old simulated sink gains backups and the sequence check | chunks are skipped, in 6 of 6 seeds |
| | `SinkProgressSimulationTest.repeatsNothingInASecondRestore` | the same, without the checks against commits | a duplicate line, in 10 of 10 seeds |
| | `JobRescueTest.publishesAcknowledgedRecordsBeforeItCancels` | repeats the cancellation until it takes effect | lines stay unpublished, in the 4 seeds with a failing job |
| | `PostgresSinkTest.stopsAnOpenWriterWhoseProgressHasGoneBack` | none | no error |
| | `ProgressTopicTest.correctsAnExistingTopicWithOneReplicaAndRetention` | none | the topic is not corrected |
| updates | `LatenessUpdateTest.firesEachWindowOnceWithAllAcceptedRecords` | none | wrong output |
| | `OperatorUpdateTest.refusesReusedIds`, `refusesANewSourceInAnUpdateAndFromASavepoint`; `StateUpdateTest.refusesARenamedOrRemovedComponentAndKeepsItsValue` | none | the update is accepted |
| update order | `UpdateOrderTest` | the present `ExpectedOutput` | a stale update follows a later one; 23 of 60 seeds fail |
| identity | `ClusterCommandTest.storeBelongsToOneClusterUntilAnotherAdoptsIt` | the second cluster has its own ports | it starts |
| | `DeposedLeaderTest` | no `@Override` | the deposed leader answers |
| tombstones | `TombstoneTest.deletesKeysFromTheirLogTimeOn`, `rejectsATombstoneWithoutAKeyDecoder` | the driver gains `pipeTombstone`; no key decoder | the deleted version is joined, without a reject |
| pooler | `PostgresSinkTest.sharesOneSessionOfATransactionPooler` | the present `PostgresServer` | the sink throws, since statement names collide; it passes with `prepareThreshold=0` |
| upserts | `UpsertTest`, both methods | calls `publishChunks` | rows are lost, and depend on the batch size |
| CSV | `CsvQuotingTest`; `CsvTimeTest.readsEveryHourOfAYearByItsZoneName` | none | merged rows; wrong times |
| file modes | `DirectoryStoreTest.keepsOtherUsersOutOfWrittenAndLinkedObjects` | none | other users can read |
| `final equals` | `CodecsTest.tellsADeclaredFinalEqualsFromTheDerivedOne` | none | it counts as derived |
| staged timestamps | `StoredChunkTest` | none | the record has its staging time |

Two tests pass on 0.1.0:

- `PlacementSimulationTest.recordsNoBaseForJobCancelledBeforeItsFirstCommit`. Checkpoint 0 was suspected of becoming a base, but it belongs to attempt 0, which no job has.
- `SinkContract.neverContinuesOverDeletedProgress`, for all three sinks. An open writer already failed. The fault was that the runtime took the next writer's sequence of 0 as valid, which `continuesWithoutProgressOnlyAfterAReset` detects in 6 of 6 seeds.

`MembershipTest`, `VerifiedStoreTest`, `StoredWatermarksTest`, and the contracts' tests of end offsets, partition counts and claims cover classes and methods that 0.1.0 lacks, and were not ported.
| Deleted progress looked like a new destination: in another cluster, without `getDestination`, or after the original job had continued. | Only a destination with another name than the savepoint's is new. | A flag for every new destination, which is the usual way to move a sink. |
| A file that was added to a `readOnce` directory was read only if its task had not finished. | The update is refused. | Reading it, since the windows behind a finished task may have closed. |
| A custom source of 0.1.0 without `isBounded` could become unbounded. | A finished partition fails it too, unless a flag accepts that. | |
| A file that was added to a `readOnce` directory before the first checkpoint could displace the last one. | The plan has a digest of the names, which a task checks until a checkpoint has them. | The names in the plan, which every deployment and job record would carry. |
| A custom source finished partitions without `isBounded`, and an update made it unbounded. | A task stores the code digest with its finished partitions, and fails under another. | Reopening the partitions, since the windows behind them may have closed. |
| A snapshot or a copied bucket replaced the store of a running node. | The leader lists the committed checkpoint every 2 s, beside the commits, and stops them while it or an object that it refers to is missing. | A periodic write by each node costs PUTs in an idle cluster, and takes an outage for a copy. |
| A deposed leader's pin could be stored after its successor's collector had listed the pins. A savepoint with `--pin` then lacked files, and the pin stayed. | The leader confirms its term after the write, and otherwise deletes the pin. | Checking the files afterwards, which a slow collector can still delete. |

## Defined behavior

The manual states a rule for each of these cases, except the fenced broker. They were found by reading.

| case | effect | why it stays |
| --- | --- | --- |
| A record is misdated by less than 1 s or four times the recent gaps; by less than 5 minutes if it is a heartbeat or among a partition's first 16; or in a run that confirms itself. | Later records are rejects, or with `ofLogTime` enter later windows. | The log does not distinguish it from a real gap. A heartbeat may have no successor, so waiting for one would hold the partition indefinitely. |
| A first record before a temporal join is misdated, but before the submission. | The same. | Held, a partition's only record would never leave. Emitted with its own time, it would wait in the join while its successors pass. Asking for the end offset makes the result depend on timing. |
| A fenced broker still accepts records for an added partition that no responding broker knows. | They are late. | No reachable broker has evidence. |
| A running aggregate with another consumer, or behind another stateful operator, has a key with several partitions, and a join looks it up between their log times. | The version can lack records that arrived later. | It is that of one failure-free run. Log time order would let a silent partition stop the other consumers, or reorder updates. |
| A savepoint is restored to a renamed destination, the progress there is deleted, and another cluster restores it there again. | The output repeats. | Nothing that this cluster can read differs from a first restore. |
| A node writes to a copy of the store until the leader's next check. | Those commits have objects only in the copy, and a recovery fails until they are copied back. If the original returns before that check, nothing reports it earlier. | Only a read before each commit would prevent it. |

An edit in the middle of a followed file, which only the next restore detects, skips and repeats no row: the output is that of the bytes that were read.

On a path with a temporal join and a stateful function, a waiting record delays later ones. If the function comes first, that is needed: a later update must not overtake the waiting one.
If the join comes first, it could stamp each record with the first checkpoint at whose marker the versions had passed it. That needs the versions' time at each marker, also where markers overtake frames, and was not built.
