# A misdated version overrides its successors behind a function with another key

**Found by** an independent review of the fixes to event time (a model).

**Symptom.** Versions passed through `keyBy(name).reduce` and were joined by another key. One was dated 30 minutes ahead and refuted, and hid its successors from that date on. 0.2.0 was right.

**Cause.** [The earlier fix](misdated-version-overrides-successors.md) chose one of three mechanisms by the route, and some routes got none. The sorter orders only by the function's key,
and the join removed replaced versions only if no keyed operator lay before it. A union of a source with a function's results, or of two branches of one source, had the same gap.
An update between `joinTemporal` and `joinBroadcast` also lost the section `version-limits`.

**Fix.** The join alone keeps one invariant, on every route and in any arrival order: it has no version for which it has received another of that key and partition with a higher offset and a lower log time.
`ReplacedVersions` removes one that arrived first, and drops one that arrives second. The successor may be pruned by then, so pruning keeps the last position of each key and partition.
Stateless routes no longer need the source to give a refuted record the log time, which narrows [ambiguous time jumps](ambiguous-time-jumps.md).

A rewind raises a partition's offset base, and an update cannot reuse a removed source's id, so the offsets that the join compares never start again.
0.1.0 lacks that refusal: a join whose source it added back on another log needs a new id if a keyed operator lies between them.

**Other attempts.** Both rejected on paper. Giving refuted records the log time before every stateful function would apply correct versions early after an outage.
The planner cannot limit that to functions with another key, since it cannot compare key selectors. Expiring the pruned positions needs a bound on a refuted record's lead, and the reporting interval has none.

**Test.** `VersionRoutePropertyTest`: seeded routes, intervals, leads, tombstones and updates against a batch oracle. `MisdatedVersionTest` has the route `REKEYED_REDUCE`.

**Cost.** Only behind a keyed operator or a union of one source's branches: each version needs a backward search of its key's history to the partition's previous one, and a state read if there is none.
A key with versions from several partitions keeps an entry for each, for good, in the table `pruned-version-positions`;
in a followed directory, that is one for each file with the key. Throughput was not measured.
