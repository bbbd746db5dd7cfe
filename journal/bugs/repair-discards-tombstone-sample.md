# A repair discarded the evidence of an expired tombstone

**Found by** an independent review of the [fix for added key decoders](added-key-decoder-keeps-deleted-key.md) (a model).

**Symptom.** A source without a key decoder passed a gap whose tombstone had expired. After `skip-removed`, an update added a key decoder, and the healthy job joined a new record with the deleted key.

**Cause.** Each `set-position` and `accept-log` replaced the whole log identity, including the sample that bounds the age of unread offsets.
So a repair also hid a gap that was still ahead, as with a rewind after a long stop. An identity without a last batch, as in an empty log after a repair, stored no sample at all.

**Failed attempt.** The position's error named the gap, which helps only if that partition fails first. It also wrote to `<group>:tombstones`, for which a source without a key decoder needs no permission.

**Fix.** `Source.mergeRepairedIdentity` keeps the sample. Only `accept-log` in a source with a key decoder starts a new one, which is stored without a last batch too.
After a rewind the sample applies from its own offset, so gaps that the job had passed before do not stop it.

**Test.** In `TombstoneExpiryTest`, the tests that call `repairPosition`, such as `refusesAKeyDecoderAfterAPassedGapAndARepair`; and `PositionRepairTest.keepsTheIdentityThatASourceMergesIntoARepair`.
With a real broker, the job joined the deleted key before the fix. Now the update fails, and continues after `accept-log`.

**Cost.** After a stop above `delete.retention.ms`, a gap needs `accept-log` even after a `set-position`. After a restart during a rewind's read, all its offsets count from the former sample.
A fetch is searched for all its gaps; that time was not measured.
