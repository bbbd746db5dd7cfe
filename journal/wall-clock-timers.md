# Wall-clock timers that wait for their input

## The problem

An outage alarm must fire when no record arrives, so no record can drive it. An event-time timer stops with the watermark when a whole partition is silent.
A timer that only reads the clock has the opposite fault: after ten minutes of downtime every timer is overdue, and fires before the backlog that would have deleted it.

The rule is therefore: a timer for the time T fires once the function has processed all records that the logs held at T.

## How the function learns that

A source task requests its end offsets at the time W. Once it has emitted all records before them, it knows that the logs' content at W has left it. Buffers lie between it and the function:
channels, reorder buffers and temporal joins.

| option | result |
| --- | --- |
| Each task asks its sources for their lag | A lag of 0 says nothing about records in channels and buffers, and a stale lag looks like none. |
| W travels in the checkpoint's marker | A marker overtakes records. A task also forwards it before all of its own have arrived, so it cannot take their minimum. |
| W merges up the checkpoint tree and returns with the next trigger | Correct with stamps, but an alarm takes three checkpoints instead of one. Not built. |
| W is a second watermark, which each buffer holds back | Every buffer must then track which of its records preceded which W. |
| **W travels beside a stamp** | Chosen. |

Stamps already give each record a position in one total order, and every buffer already limits the stamp of the frontier. A `ClockMark` (W, S) states that the logs' content at W has stamps before S.
No buffer delays it. Marks merge to the lowest W and the highest S, and the function applies one when the frontier of its unprocessed input reaches S.
A stateful function before a keyed sink has stamps anyway. Before an unkeyed sink, wall-clock timers turn them on.

A job without such timers has no observer, and its frames have no mark. The function computes a frontier only while a timer is due by its own clock.

Stamps start again at a window, and results of event-time timers have no place among the records that were read. A blackout of one partition stops both for all keys, which a timer behind them would report as
an outage of every key. Those graphs are refused.

## Outages of the log

When a broker returns, its end offsets are true, and the producers still hold their records. The first version discarded a response that took more than 1 s, and paused for as long. It had three holes:
an attempt that starts late in the outage sees a short request, a task that is paused or backpressured throughout sees none, and after a power loss of the whole site the first request is fast.

The second version inferred outages from the gaps between two answers alone: timers waited for as long again, and after more than 5 s for `weir.max-reconnect-ms`, the producers' longest backoff, which only the user knows.
With three brokers and Kafka's defaults, a stopped broker's partitions had new leaders after 10 s, and a default Java producer delivered after its request timeout, at 31 s.
That inference failed in both directions. A failover of 3 s and a stalled replication leave no long gap, and backpressure leaves gaps without an outage.

Now probes have their own schedule, and `LogOutages` takes the log's own evidence:

| between two answers | the marks stay at the first until |
| --- | --- |
| another leader epoch, or over 6 s without an answer | `weir.max-reconnect-ms` later. Earlier waits restart too, since producers may not have recovered from them. |
| an error, or over 1 s without an answer. Kafka's reader answers only once the high watermark has reached the end offset. | `weir.max-reconnect-ms` later |
| over 6 s that the task has not observed | the same |
| 1 to 6 s that it has not observed, with the same leader epoch | as long again |

| option | result |
| --- | --- |
| Every outage restarts all waits | In the simulator, a job that restarted every 10 s never raised an alarm. Nor would one whose connection is reset as often. |
| Every unobserved second gets the whole wait | Each recovery of 1 s would delay alarms by 30 s. |
| An unchanged epoch excuses any unobserved time | A cut of the whole site's network changes no epoch. |
| The age of an idle job's checkpoint is excused | An outage that prevents commits would be too. So a source requests a checkpoint each second instead. |

A checkpoint records an outage as soon as it has lasted 1 s, so a restart keeps it. One of up to 6 s that changes no leader, while the job is down too, [leaves no trace](bugs/false-silence-alarm-after-unobserved-outage.md). It gets only its own length.

## Clocks

A timer computed on a worker whose clock is behind was due that much earlier by the marks, and so fired during an outage. `getWallClockTime()` now returns the later of the worker's and the leader's time, and no mark is ahead of the leader's.
Translating the marks into the worker's time would keep alarms punctual under skew, but fails for timers that move to another worker or outlast a correction of the clock.

## What a shared source lacked

`LimitedReader` did not forward `fetchEndOffset`, since only idle timeouts used it and regions cannot share those. Its default would have declared an unreachable log as read.

## The delay of an alarm

In `timers-small` of [the comparison](../docs/benchmarks/calls-and-timers.md), on 4 busy cores, the median from a timer's time to its visible result was 352 ms in the one timed run, against Flink's 200 ms.

| change | medians of successive runs |
| --- | --- |
| A probe every 100 ms instead of 200, a flush for each new mark, and a wake-up for a mark that arrives between two checks | 425 and 311 ms: no gain. Kafka's reader pauses for 100 ms after each answer, so a probe that follows at once waits there with its old time. |
| The next probe starts 110 ms after the answer | 502, 338, 302, 239 and 283 ms; 283, 207 and 211 ms in the published runs |

The runs get faster as the JIT compiler proceeds, by more than these changes gain, so their separate effects are not established. The function waits for the oldest probe of all source tasks, which is up to 110 ms.
Only a higher request rate at the brokers would shorten that.
