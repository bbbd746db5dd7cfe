# A topic that is compacted by another key hides a lost version

**Found by** independent testing of the check for [missing versions](../missing-versions.md).

**Symptom.** The tariffs' Kafka key was a contract, and the join's key a meter with two contracts. Compaction removed the second contract's first tariff, and a reading got the first contract's 10 instead of 20, without an error.

**Cause.** A record that has survived a cleaning proves only that no later record of its Kafka key is missing. The check takes that for the join's key.

**Fix.** The source reads the partition's keys up to the first repeated one, which the cleaner cannot have reached. Each earlier record may have replaced a missing one, so [the lookups of its key before it fail](../missing-versions.md#the-rule).
In a topic with the join's key, a version that follows a surviving one is itself a repeated key, so nothing more stops there. The join also examines a key's next version in each partition, and not only the next one.

**Test.** `MissingVersionsTest.publishesNoRowWithALostVersionOfRandomCompactionKeys`, where 3 of 12 seeds fail without the fix, and `GapDetectorTest`.

**Cost.** At a gap, one more read of the compacted part of the partition, which blocks the other partitions of its task.

**No fix is possible from the log** if the contract has moved to another meter. Its remaining record then equals that of a contract which always had that meter, and in that history the first meter's tariff is right.
A rule for both would stop each replay over each compacted topic, up to its last compaction. `MissingVersionsTest` has that expected failure.

**Also open.** The scan takes a repeated key for the cleaner's end although a cleaning that is still running can be further. It also ends once the hashes fill the task's buffer memory. Several passes would lift that limit, but read the whole partition once for each.
