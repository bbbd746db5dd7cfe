# A replayed record stops a job if it precedes its key's first version

**Found by** independent testing of the check for [missing versions](../missing-versions.md).

**Symptom.** A new job replayed a reading of a meter whose first tariff came 10 s later. It stopped, although both were within `min.compaction.lag.ms` and the topic's only gap was two hours old. Release 0.4.0 left the reading unpriced.

**Cause.** That tariff may have replaced a record in the gap, since Kafka does not say how far its cleaner has read.

**No fix is possible from the log.** Take a second history, in which the removed record was that meter's, compaction ran without a lag, and `min.compaction.lag.ms` was raised afterwards, as the error advises.
Kafka keeps no history of a setting and no key of a removed record, so its responses are equal. There the reading has a lost tariff, so the job must stop in both.

**Rejected.** [The first repeated key](other-compaction-key-hides-version.md) would bound the replacements in a table that changes often, but not here, where no key repeats before the tariff.
It is also no proof: while a cleaning runs, the gap's segment is replaced before those with the repeated key. So it only adds stops, and lifts none.

**Repair.** `--allow-partial-results=JOIN:versions` gives the exact result if the setting has always covered the replay.

**Test.** An expected failure in `MissingVersionsTest`.
