# `--allow-repeated-output` reports lost output in a complete destination

**Found by** an independent review of [the gap check](repeated-output-accepts-gap.md) (a model).

**Symptom.** The store was restored from a backup that preceded a savepoint, and `reset-sink` ran. A job from that savepoint then stopped with "gone back from sequence=7 to sequence=3", although no row was missing. 0.2.0 has no such check.

**Cause.** The reset lowers the job's sequence, and the replay needs fewer chunks. `ProgressCheck.checkSavepointOutput` compares the sequences of two histories.

**Fix.** The progress counts the resets that have lowered it, and keeps the sequences that they replaced (`ProgressMetadata`). A checkpoint stores the count, so a savepoint is compared with the end of its own history.
Without the option, a savepoint from before such a reset is refused as a repetition, also if the sequences are equal by chance.

**Rejected.**

- Accepting progress from an attempt after the savepoint's would hide a real gap when the store and the destination are both restored.
- Keeping only the highest sequence would hide a gap before a savepoint that follows the reset.
- The store's marker of the reset is deleted with the job, and another cluster lacks it.

**Tests.** `SinkProgressSimulationTest.acceptsACompleteDestinationWhoseSequenceAResetHasLowered` and `ProgressMetadataTest`.

**Cost.** A new version of the shard's checkpoint section. The progress keeps the last 6 resets, and none of an earlier release. An older savepoint is compared with the current sequence.
