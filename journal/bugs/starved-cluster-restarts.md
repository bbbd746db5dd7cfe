# A region restarts again and again while all its workers are starved

- **Found by:** [a run of 400 workers with 2 TB](../next-limits.md#faults-at-the-full-size), in which each machine's 16 workers had half of one core for 90 s, about half of what they need.
- **Symptom:** `main` restarted six times, on 350 to 379 of its 396 workers, and committed nothing for 95 s. A rescale waited until the overload had ended. The output was exact.
- **Cause:** a worker was judged silent after 3 s, and later ones silent or unable to write to the store. Each restart added the work of a deployment and of loading moved tasks. Why some workers of a machine got no time for seconds was not examined.
- **Open.** No fix was tried, and no test shows it.
