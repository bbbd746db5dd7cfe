# No alert fired while a sink was down

**Found by** an independent test of the status and metrics (a model).

**Symptom.** With the output topics deleted, nothing was published and no documented rule fired.

**Cause.** The rule watched the commit age, and checkpoints continue during a sink's outage. No metric had the stall.

**Fix.** `weir_job_stalled` and `weir_job_stall_cause` export what `job status` shows, and `WeirOutputIsStale` uses the first.

**Test.** `AlertRuleSimulationTest.firesForASinkWhoseBrokerIsDead` and the class's other cases, which evaluate the rules in the manual's text.

**Cost.** Operators must replace their rule.
