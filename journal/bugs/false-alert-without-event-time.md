# A job without timestamps raised the event time alert

**Found by** an independent test of the status and metrics (a model).

**Symptom.** A healthy file job had a watermark lag of 20,827 days.

**Cause.** Its watermark stays at 0, which was subtracted from the wall clock. The lag of an idle job also grew without limit.

**Fix.** Such a watermark has no lag, and the rule's metric counts the lag only while there is input.

**Test.** `DiagnosisTest.reportsNoWatermarkLagWithoutTimesOrWithoutAWatermark` and `AlertRuleSimulationTest.staysQuietForAnIdleJob`.

**Cost.** A watermark before 1970 has no reported lag.
