# `reset-sink` had no effect until the attempts caught up

**Found by** an independent test of the operator's tools or of the core (a model).

**Symptom.** After a store was restored from a backup, the repaired job kept failing with `the destination's progress is from attempt=16, after attempt=11`. Each further attempt takes up to 30 s.

**Cause.** The rule that fences a superseded attempt also applied to an attempt that the store no longer knew.

**Fix.** A reset displaces a later attempt. Each attempt records its reset in the store first, so a superseded one finds its real successor there and stops.

**Test.** `SinkProgressSimulationTest.resetsTheProgressOfAnAttemptThatTheStoreLacks`.

**Cost.** One empty object for each shard and reset, and one listing for each attempt that the destination is ahead.
