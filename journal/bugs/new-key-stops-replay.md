# A replayed record stops a job if it precedes its key's first version

**Found by** independent testing of the check for [missing versions](../missing-versions.md).

**Symptom.** A new job replayed a reading of a meter whose first tariff came 10 s later. It stopped, although both were within `min.compaction.lag.ms` and the topic's only gap was two hours old. Release 0.4.0 left the reading unpriced.

**Cause.** That tariff may have replaced a record in the gap, since Kafka does not say how far its cleaner has read.

**Why it is open.** The present `min.compaction.lag.ms` would bound the replacements. But the error advises raising it, and Kafka keeps no history of a setting, so a rewind after that advice would publish wrong rows silently.

**Repair.** `--allow-partial-results=JOIN:versions` gives the exact result if the setting has always covered the replay.

**Test.** An expected failure in `MissingVersionsTest`.
