# The deferral near a close tripled a long checkpoint interval

**Found by** independent testing of c8bbaf46.

**Symptom.** With an interval of 10 s and sparse input whose time stayed 19 s before a window's end, checkpoints came 29 s apart, and so did the acknowledgment of input. 0.4.0 kept 10 s.

**Cause.** `CloseRule`'s margin on both sides of the expected close was at least the shortest interval, without a bound.

**Fix.** The interval counts up to 2 s, like the duration, so a deferral lasts at most 6 s. The same job's checkpoints came 10 s apart.

**Test.** `CloseRuleTest.limitsTheDeferralForEveryCheckpointInterval`, which fails without the fix.

**Cost.** With an interval above 2 s, a close's output can again wait for the rest of the interval after a routine checkpoint, as in 0.4.0.
