# A filtered or rejected replacement hid a lost version

**Found by** a review of the check for [missing versions](../missing-versions.md), and shown on a cluster.

**Symptom.** During a stop, a tariff changed from 10 to 20, and then to a value that the job filters or rejects. Kafka compacted the topic, and readings got 10 instead of 20, without an error.

**Cause.** After the gaps, a lookup failed only if the join had a later version of its key. The comparison of keys needed a key decoder, and found the key in the log.

**Fix.** The source reports the offsets that the log still has, instead of its keys. A join fails the lookups of a version that is not among them.

**Test.** `MissingVersionsTest.publishesNoRowWithAVersionWhoseReplacementWasFiltered`, where 6 of 6 seeds fail without the comparison.

**Cost.** A source without a key decoder also reads a partition again at a gap after a restart. The log does not say which record has replaced a version,
so a lookup [also stops](filtered-version-stops-resumption.md) if the job had filtered or rejected the replacement before that gap.

**Limits.** Beyond the size of the comparison, [the lookups fail](large-table-stops-after-gap.md). It is [omitted](../../docs/internals/kafka.md#gaps) for versions that pass a keyed operator, where the result can still be wrong.
