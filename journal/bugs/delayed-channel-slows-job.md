# A delayed channel holds back the other inputs of a stateful function

- **Found by** `FlowControlTest`, once it required half of the throughput (TRANS-7).
- **How it showed.** With one channel delayed by 2 s, the healthy edge into the same function carried about 45,000 records/s instead of 3 to 4 million. Release 0.2.0 has the same 2%. The output is exact.
- **Cause.** A stateful function on the way to a keyed sink merges its channels by stamp, so it waits for the slowest one. The credits and markers are not involved:
  the same job with an unkeyed sink keeps 106% of its throughput (`benchmarks/flow delayed-channel-unkeyed --duration 4 --rate 10000`, one run on a busy machine). The published 109% predated stamps.
- **No fix keeps both promises.** A keyed sink gets each partition's records in offset order, and each function key's results in emission order, whatever the sink's key is.
  Let partition S have the records s1 and s2, and partition I the records i1 and i2. s2 and i1 have one function key, in task A. i2 and s1 have another, in task B, and the channel of s1 is delayed. All four results have the same sink key.
  If no healthy channel may be delayed, A processes s2 when it arrives and later i1, and B processes i2 before s1. The sink then needs s1 < s2 < i1 < i2 < s1, which no order satisfies.
  The planner cannot exclude this case, since the sink's key is known only to its encoder. Weir keeps the order, because output may be late but not wrong.
- **What the proof leaves.** An independent review (a model) noted that holding back s2 breaks the cycle too, so the records of I need not wait. The tasks would have to agree on which source is late and give its records later stamps. That protocol has not been tried.
- **Rejected.** Spilling the healthy channels instead of pausing them would keep the source reading, but its records would wait just as long, and at this rate it would write 1.4 GB for each 2 s.
- **Open,** for that graph shape. Its output waits for the delayed marker in any case, so what is lost is throughput.
- **Test.** The expected failure `FlowControlTest.keepsThroughputBesideADelayedChannel`; any other violated condition fails it. The scenario `DELAYED_CHANNEL_UNKEYED` requires the promise without the merge.
- **P4.** The merge's other inputs are related edges, so P4 does not cover them. The scenario had become an expected failure as a whole, which left P4 untested for a keyed sink. It now has an unconnected pipeline in the same job, on the same links, which must keep half of its throughput.
  The merge must also keep taking records and committing. Only its own throughput is still an expected failure, now `keepsTheThroughputOfAMergeWithADelayedChannel`.
- **A source stamps one round ahead.** Its frontier then covers the next checkpoint interval of the other channels, as lookahead does in a conservative parallel simulation.
  Always on, that delays the source's output by one checkpoint. Switched on after a late marker, it takes effect two delays later, since the new frontier travels on the delayed channel.
- **Two prototypes, neither kept.** `benchmarks/workloads/flow/run delayed-channel --duration 4 --rate 10000` ran once for each, on 12 cores of a shared machine, with exact output.

  | design | records/s of the merge in the three delays | longest commit interval |
  | --- | --- | --- |
  | unchanged | 34,000, 36,000, 32,000 | 2.0 s |
  | The merge spills up to `weir.max-waiting-bytes`. | 1,590,000, 317,000, 352,000 | 3.1 s |
  | A task with fewer than 256 records in a round always stamps one round ahead. | 2,170,000, 2,070,000, 2,050,000 | 2.0 s |

  The last keeps the whole throughput, but only because this scenario's delayed source has 100 records/s. By its rule it does nothing above 128 records/s, and without any fault it delays each sparse partition beside a busy one by a checkpoint.
  A fix must select the source by its late markers, which only the merge observes.
