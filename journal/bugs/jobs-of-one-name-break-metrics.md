# Two active jobs of one name disabled all metrics

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A restored backup activated a job beside its successor. `GET /metrics` answered only `Duplicate labels`.

**Cause.** `PrometheusMetrics` identified a job by its name alone.

**Fix.** Jobs that share a name also have the label `job_id`. The series of other jobs are unchanged.

**Test.** `PrometheusMetricsTest`.

**Cost.** A job's series gain a label while another job has its name.
