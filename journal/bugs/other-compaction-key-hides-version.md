# A topic that is compacted by another key hides a lost version

**Found by** independent testing of the check for [missing versions](../missing-versions.md).

**Symptom.** The tariffs' Kafka key was a contract, and the join's key a meter with two contracts. Compaction removed the second contract's first tariff, and a reading got the first contract's 10 instead of 20, without an error.

**Cause.** A record that has survived a cleaning proves only that no later record of its Kafka key is missing. The check takes that for the join's key.

**Why it is open.** Without a key decoder, Weir cannot compare the two keys. Distrusting all such sources would stop the manual's pricing job in every replay across a change of a tariff.
Two Kafka keys with one join key would reveal some cases, but not a contract that has moved to another meter, whose remaining records equal those of a topic with the join's key.

**Avoid it** by giving a compacted topic the join's key.

**Test.** An expected failure in `MissingVersionsTest`.
