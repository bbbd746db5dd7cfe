# Regions that follow a directory reached no cut after an upgrade

- **Found by** an independent review of the file fixes (a model).
- **Symptom.** After an upgrade from 0.2.0, updates were refused, since the log time of an old file differed between two regions at equal offsets.
- **Cause.** In 0.2.0, the poll that discovered a partition could read it before the regions had agreed on its start time. Adopting that time then set the log time back, and only a further row advanced it again. The checkpoints showed such files at their start times, with a history of 16 advances. This release reads no partition early, but its cut required equal log times.
- **Fix.** The cut ignores the log time of a copy that is at its start time, if it holds no record, has no jump that the wall clock may confirm, and the partition's tasks have sent the same time in all regions.
- **Other attempts.** The first fix assumed an undecided jump, and still left 1 of 4 upgrades without a cut. It stays: `StoredTimeJumps` derives the provisional time of a run from an earlier release, which it identifies by the absent section `time-evidence`. The correct log time cannot be restored, since that region's checkpoint lacks it.
- **Test.** `AddedPartitionCutTest`, which produces the position with `skip-record`, and `StoredTimeJumpsTest`.
- **Cost.** [The trust in early jumps](trusted-early-jump.md) also applies to those that are undecided at the upgrade. `SharedPosition` has a further field.
- **Open.** If the copy does withhold a record or its task's time, the regions' states differ, so an update still needs a further row or `--allow-unequal-offsets`.
  `reachesACutIfTheCopyHoldsARecord` and `reachesACutIfTheCopyLimitsItsTaskTime` are expected failures. `refusesAnUpdateIfOneTaskHasUnequalTimes` requires the refusal in the latter case, as long as the states differ.
