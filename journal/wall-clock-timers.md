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

So the observer measures the gap between two responses, and checkpoints store the last one's time. After a gap of more than 1 s it ignores requests for as long again, since a producer's exponential backoff is at most about the
time that it has been failing. Only the user knows the producers' longest backoff, which is `weir.max-reconnect-ms`. Requests continue during a backlog; otherwise a constant lag would look like a series of outages.

That bound was wrong for a silent broker. With three brokers and Kafka's defaults, one was stopped with SIGSTOP. Its partitions had new leaders after 10 s, and the timers resumed after 20 s.
A Java producer with default settings waited for the stopped broker until its request timeout, and delivered after 31 s, so all 20 meters of those partitions raised a false alarm.
After a gap of more than 5 s, the marks therefore stay at its start for the whole `weir.max-reconnect-ms`. Doing so after every gap would delay alarms by 30 s for each pause of a worker, so a faster failover needs producers with a shorter timeout.
Ignoring all requests for that time failed in the simulator: a job that restarted every 10 s never raised an alarm. Each such gap now expires by itself.

The price: a restart cannot be told from an outage of the log, so it delays alarms as one does. The age of an idle job's checkpoint counts as part of the gap.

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
