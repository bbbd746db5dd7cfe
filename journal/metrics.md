# Counters, a job's own metrics, and the history of output age

Weir exported only gauges of the last 3 seconds. A reject or a restart between two scrapes left no trace, and an outage of 55 s was invisible 25 s later.

## Counters

Tasks count within an attempt. Summing their latest reports falls at each rollback and whenever a worker is silent, and Prometheus takes each fall for a reset, after which it counts the whole sum again.
So the leader adds up each task's increases. A coordinator keeps its totals while it follows, for the same reason.
When it leads again, its first view is only a baseline: adding that increase counted the other leader's period twice in a sum over all coordinators.

| option for a job's own metrics | problem |
| --- | --- |
| `context.getCounter(name)` | A lookup per record, and `map` and `filter` have no context. |
| a registry per worker, scraped there | Atomic updates, a series per worker, and a second set of scrape targets. |
| **`graph.createCounter(name)`** | It is not thread-safe. Each task builds its own graph, so an update is a plain addition, and the values travel in the task's report. |

A metric's name is a label, since two jobs may use one name for a counter and a histogram.

CPU time per call in ns, in a loop over 65,536 random values that spread evenly over the buckets. Each cell is the range of four rounds in one JVM, on a core of a busy machine; the two rows ran minutes apart.

| bucket search | 4 bounds | 12 | 32 | `Counter.add`, in the same run |
| --- | --- | --- | --- | --- |
| a scan of all bounds | 7.5 to 9.8 | 13 to 17 | 31 to 33 | 1.2 to 2.4 |
| **a binary search by the difference's sign** | 6.1 to 6.8 | 7.9 to 8.4 | 13 to 14 | 0.7 to 1.0 |

The counter's code was the same in both runs, so the machine's load may explain the difference at 4 and 12 bounds.

## Output age

The commit age alone misses the outage of a sink or source, since checkpoints continue, so the chart at first also counted a stall's duration. That [began too late](bugs/misleading-output-age.md).
The first version only sampled each second. With two coordinators paused for 25 s, it showed 1.3 s for the alert region: no coordinator led meanwhile, and the region committed before the next sample.
The root's checkpoint reports have that wait, so they now enter the history too.

| option for the age | problem |
| --- | --- |
| the duration of a stall | It starts after a timeout, and again with each leader. |
| infer publications from the sinks' record counts and buffered bytes | A busy sink has buffered bytes in every report, and a new leader knows no earlier one. Not built. |
| the watermark lag, for a backlog | It includes the lateness, and an empty partition makes it unknown. |
| **each sink reports its last publication and its oldest waiting commit** | One more component in the report, which is not sent before `cluster finalize`. The age grows without input too, so a second figure, the delay, drives colours and alerts. |

A backlog's age is that of its partition's log time, limited by the times at which the leader saw the end offsets that the source has and has not reached. That takes two values per partition.

The history is in the leader's memory. Prometheus keeps the long one.
