# No alert fired for a partition without any record

**Found by** an independent test of the status and metrics (a model).

**Symptom.** No window closed, while the watermark lag was small and no rule fired.

**Cause.** A vertex without a watermark had no lag, so the maximum was that of the other vertices.

**Fix.** The job's watermark lag is then unknown. `weir_job_event_time_delay_seconds` has the time for which the partition holds the watermark back.

**Test.** `AlertRuleSimulationTest.firesForAPartitionThatHasNeverHadARecord` and `firesForAPartitionThatFallsSilent`.

**Cost.** Operators must replace their rule.
