# `WeirKeepsRestarting` fired after one restarted worker

**Found by** an independent test of the manual (a model).

**Symptom.** One restart of a worker raised the alert.

**Cause.** The rule counted attempts, which also rise when tasks move back and at each update.

**Fix.** It uses `weir_region_recent_failures`, which counts failures.

**Test.** `AlertRuleSimulationTest.staysQuietForAHealthyJobWithOneRestartedWorker` and `firesForARefusingSink`.

**Cost.** Operators must replace their rule.
