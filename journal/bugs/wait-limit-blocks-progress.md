# A task at its wait limit refuses the progress that would empty it

- **Found by** the simulator, during the design of [the limit](../waiting-records.md).
- **Symptom.** A job stops with its state, and names `weir.max-waiting-bytes`, although its slowest partition has advanced. It continues once an update raises that limit.
- **Cause.** At the limit a task refuses records, and so the progress behind them in their channel. A pause begins at half of the limit and does not bound what is already on its way:
  - A window or a join upstream emits a burst. With a limit of 512 KiB, 2,000 records passed and 4,000 stopped the job.
  - Each attempt's sources start without a pause. Eight restarts stopped the job in 6 of 6 seeds, and two restarts in 2 of 4.
  - The backlog of a paused partition can arrive at once when the pause ends. That stopped 1 of 6 seeds without a restart.
- **Open.** Accepting those records would remove the bound, and no other fix was tried. The default of 4 GiB leaves 2 GiB for them.
- **Test.** The two expected failures in `WaitLimitTest`.
