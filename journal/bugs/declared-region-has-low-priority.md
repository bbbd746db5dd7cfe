# A declared region has the low priority of its 1,000 neighbours

- **Found by:** the scheduler's statistics of each thread in `benchmarks/scale`, at 8388b42b.
- **Symptom:** in each checkpoint and close of `main`, an alert worker ran for 0.05 to 0.15 s per second instead of 0.35, and its event loop waited for a core for the rest. Alerts took 1.5 to 3.5 s.
- **Cause:** `cluster start` lowers the priority of many small workers before any has a role. The kernel then gave an alert worker the share of each of several hundred runnable window workers.
- **Fix:** such a worker sets its autogroup's nice value back to 0 when it first runs a declared region. The others now have 19 instead of 10. The write needs no privilege, unlike the nice value of a thread. Without autogroups, as in a container with its own CPU controller, nothing changes.
- **Test:** `ProcessPriorityTest`.
- **Cost:** the worker keeps that priority after the region has moved, and the others yield more to every other program on the machine. [The next limits](../next-limits.md) has the runs.
