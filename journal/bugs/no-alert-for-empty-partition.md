# No alert fired for a partition without any record

**Found by** an independent test of the status and metrics (a model).

**Symptom.** No window closed, while the watermark lag was small and no rule fired.

**Cause.** A vertex without a watermark had no lag, so the maximum was that of the other vertices.

**Fix.** The job's watermark lag is then unknown. `weir_job_event_time_delay_seconds` has the time for which the partition holds the watermark back. That left the status without a `stall_cause`, so after 30 s the partition is also the cause, if an operator behind its source uses event time.

**Test.** `AlertRuleSimulationTest.firesForAPartitionThatHasNeverHadARecord` and `firesForAPartitionThatFallsSilent`.

**Cost.** Operators must replace their rule. A job with a longer idle timeout counts as stalled until that has passed.
