# A wall-clock timer's result is dated in the year -146,136,543

**Found by** independent testing of c5f77139.

**Symptom.** While one partition had no log time, an outage alarm was counted in a window of that year, and in none of the readings' day.

**Cause.** A timer's call has the function's watermark as its event time, and a constant stood in for an unknown one.

**Fix.** Until the first watermark, it has the lowest timestamp of the task's last four records (`RecentTimestamps`). Any time is safe then, since no window has closed. A timer from a snapshot of 0.4.0, in a task without a later record, has its own wall-clock time.

**Other options.** Waiting for the watermark withholds the alarm in the very blackout that it reports. The wall clock misdates a log whose times are not current. The highest or the last timestamp lets one misdated record move all alarms.
The time of the record that set the timer is the most exact, but needs a stored value for each timer.

**Test.** `WallClockTimerTest.givesAResultBeforeTheFirstWatermarkTheTimeOfRecentRecords`.

**Cost.** One comparison for each record of a process function, and the section `recent-timestamps`, which 0.4.0 ignores.
