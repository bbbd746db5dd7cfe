# A custom sink cannot decode its stored progress after the upgrade

**Found by** an independent review of the sink progress fixes (a model).

**Symptom.** A `ClaimableSink` of 0.2.0 stored `SinkProgress` with Weir's JSON codec. After the upgrade, each attempt failed with "field metadata is missing".

**Cause.** [The progress metadata](backup-drops-diverted-record.md) added a required record component.

**Fix.** The component is nullable, and the constructor replaces null by "".

The binary form of `SinkProgress` has changed too. A sink that follows the manual does not store it: the manual of 0.2.0 describes no way to obtain a binary codec.

**Test.** `ProgressMetadataTest.decodesTheJsonProgressOfASinkFromRelease020`.

**Cost.** None.
