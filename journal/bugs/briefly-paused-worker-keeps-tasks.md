# A worker that runs 2% of the time, in short pauses, keeps its tasks

- **Found by:** [a run of 400 workers with the keyed join](../next-limits.md#faults-at-the-full-size) at b092f158.
- **Symptom:** the busiest join worker was stopped for 100 ms at a time. The job read a tenth of its input for all 35 s, and the status named that worker. It also got its tasks back in a restart after 12 s. The output was exact.
- **Cause:** not examined. That restart may have begun the observation of the bottleneck again.
- **Open.** No fix was tried, and no test shows it.
