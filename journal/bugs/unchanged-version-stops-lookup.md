# A gap stopped lookups whose version was still in the log

**Found by** independent testing of the check for [missing versions](../missing-versions.md).

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A new job over a compacted partition of 90 MB stopped at a reading that was two hours newer than every gap, once its tariff had a later change. Release 0.4.0 priced it. | The second read, which confirms the records before the last gap, gave up at 64 MiB. | It has no limit. | `GapDetectorTest.confirmsTheEarlierRecordsOfALargeTable` |
| A resumed job stopped although compaction had removed only an aborted record, and its tariff was unchanged. | Each version from before the stop counted as unknown between the gaps. | A key's last version is right if [the log still has its offset](dropped-replacement-hides-version.md). | `MissingVersionsTest.joinsAVersionFromBeforeTheStopThatTheLogStillHas` |

**Cost.** The first load of a compacted table fetches it twice. The second read does not decode the records, and blocks the other partitions of its task.

**Open.** A restart or a compaction during that load leaves the earlier records unconfirmed if they have too many ranges of offsets to compare. A replayed lookup of such a key then [stops](new-key-stops-replay.md) if the key has a later version.
