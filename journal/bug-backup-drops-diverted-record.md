# A restored backup does not divert a record again

**Found by** an independent test of the operator's tools (a model).

**Symptom.** The store was backed up while a sink refused a committed record, and restored after `divert-record`. The record was then neither in the destination nor under `diverted/`.

**Cause.** The destination's progress covers the record's chunk, so `ProgressCheck.checkSequence` releases it. Only the later store had the diverted record.

**Still open.** No fix was attempted. Publishing the chunk again would repeat its accepted records, so each connector's progress format would have to list the diverted ones.

**Test.** The expected failure `SinkProgressSimulationTest.divertsARecordAgainAfterABackupIsRestored`.
