# A restored backup does not divert a record again

**Found by** an independent test of the operator's tools (a model).

**Symptom.** The store was backed up while a sink refused a committed record, and restored after `divert-record`. The record was then neither in the destination nor under `diverted/`.

**Cause.** The destination's progress covers the record's chunk, so `ProgressCheck.checkSequence` releases it. Only the later store had the diverted record.

**Fix.** A claim that may divert records stores their range of chunks in the progress (`ProgressMetadata`), after a marker in the store.
A shard whose store lacks that marker does not release such a chunk (`MetadataClaim`). It stops, and after `reset-sink` publishes the chunk again, so the record is refused and diverted again.

**Failed attempt.** With only the range's end, the reset also repeated chunks that were published before the backup.

**Tests.** `SinkProgressSimulationTest.divertsARecordAgainAfterABackupIsRestored` and `stopsAtADiversionThatTheStoreLacks`, and `SinkContract.keepsTheMetadataOfTheLastClaim`.
The first now expects the output since the backup exactly once more. As an expected failure, it had forbidden that repetition.

**Cost.** The accepted records of those chunks repeat, like all output since the backup.
Each connector's progress gains a text, which a custom `ClaimableSink` must store. After a shard's first diversion, each claim lists one marker.
