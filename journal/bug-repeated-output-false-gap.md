# `--allow-repeated-output` reports lost output in a complete destination

**Found by** an independent review of [the gap check](bug-repeated-output-accepts-gap.md) (a model).

**Symptom.** The store was restored from a backup that preceded a savepoint, and `reset-sink` ran. A job from that savepoint then stopped with "gone back from sequence=7 to sequence=3", although no row was missing. 0.2.0 has no such check.

**Cause.** The reset lowers the job's sequence, and the replay needs fewer chunks. `ProgressCheck.checkSavepointOutput` compares the sequences of two histories.

**Still open.** The destination's progress would have to record the reset, in each connector's format. Three smaller changes were rejected without an implementation:

- Accepting progress from an attempt after the savepoint's would hide a real gap when the store and the destination are both restored.
- The store's marker of the reset is deleted with the job, and another cluster lacks it.
- Removing the check would replace a needless stop by unreported loss.

**Test.** The expected failure `SinkProgressSimulationTest.acceptsACompleteDestinationWhoseSequenceAResetHasLowered`.
