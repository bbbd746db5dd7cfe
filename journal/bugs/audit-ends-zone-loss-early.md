# The audit ended a zone's loss before the output that it checks

- **Found by** `audit local --seed 731` on a saturated machine.
- **Symptom.** "both regions publish without a zone" failed for `Routed` in 2 of 6 losses.
- **Cause.** The fault ended 1 s after new output of `Chained` and `Regional`, but the checker requires `Routed`, which another sink publishes separately.
- **Fix.** The fault also waits for new output of `Routed`, within the same 2 minutes.
- **Test.** None is automated. In 7 losses on four busy cores, `Routed` always had new output while the zone was down. Once that came 2.8 s after both others, which the former audit would have reported.
- **Cost.** None.
