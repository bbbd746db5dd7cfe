# A misdated version overrides its successors

**Found by** an independent test of the job API (a model), in two cases.

**Symptom.** One version was dated 30 minutes ahead and refuted. Behind `reduce` or a stateless keyed function, it took effect at its date and hid the later versions of its key for good.
With versions of one key from two partitions, the result was stale and depended on the arrival order.

**Cause.** A refuted record keeps its own log time, since the refuting one may be the delayed one. Only the join undid that, only for versions straight from a source, and by storing copies of the successor until it met another partition's version.

**Fix.**
- The join removes each version that its partition's next version of the key precedes (`ReplacedVersions`). It keeps the tied versions of different partitions, so a removal uncovers the right one.
- Before a stateful function, such a record takes the log time of its key's next record (`OvertakenRecords`), so the function sees each key in offset order.
- After a further shuffle the records of a partition arrive in any order. There the source gives a refuted record the log time, as it does for a sorted sink.

**Other attempts.** Dropping a version when one with a higher offset and a lower time is already stored would have covered further shuffles. It was written and removed: after an operator resets the offsets, it would drop correct versions.
That was a wrong guess, and [a later fix](misdated-version-behind-rekeyed-function.md) does so.

**Test.** `MisdatedVersionTest`, seeded, over five routes, with restarts. All six cases fail without the fix.

**Cost.** A sorter reads its held records twice after each refutation. A join stores the highest log time of each partition that is ahead, in the section `version-limits`.
After a further shuffle, a correct jump that a record beyond the lateness refutes takes effect early; see [ambiguous time jumps](ambiguous-time-jumps.md).
