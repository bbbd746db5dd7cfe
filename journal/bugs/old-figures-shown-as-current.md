# Old or unknown figures looked current

**Found by** an independent test of the web UI in Chromium (a model).

**Symptom.** With all workers paused for 30 s, a new leader showed a commit age of 608 ms and 2,800 records/s. Paused and stopped jobs showed their last source lag, or 0.

**Cause.** The commit age started at the election. A silent worker's last report was used without its age, and the figures had no value for unknown.

**Fix.** The commit age and the source lag are null when unknown, `reporting` marks the other figures, and the leader omits a silent worker's report. The command and the UI print a dash, and the metrics omit the series.

**Test.** `BrowserTest.showsOldFiguresAsUnknown`, `showsNoSourceLagOfAStoppedJob`, `DiagnosisTest.reportsNoOldSourceLag` and `AlertRuleSimulationTest.reportsNoFreshFiguresOfPausedWorkersAfterAnElection`.

**Cost.** API clients must accept a null `source_lag`.
