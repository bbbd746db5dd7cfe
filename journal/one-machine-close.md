# The changes to a close, measured on one machine

b34e5af0 has [one checkpoint for a close](close-checkpoint.md), [writes it to Kafka before its commit](prepared-close.md), and has many other changes since c5f77139, which is release 0.4.0.
The two alternated in `benchmarks/grid delay --duration 110`, c5f77139 first, on a virtual machine with 32 AMD EPYC cores and nothing else running. Every output record of all six runs was verified and exact.

[Performance](../docs/benchmarks/performance.md#alert-and-window-delay) has the method and the runs of b34e5af0. Delays are in ms, and bold figures miss their targets.

| run of c5f77139 | alert p50 | p99 | p99.9 | window p50 | p99 | engine's cores | steal time, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 30 | **75** | 119 | 1,249 | **2,200** | **5.35** | 12 |
| 2 | 28 | 58 | 85 | 1,090 | **1,768** | **4.77** | 5 |
| 3 | 29 | **63** | 85 | 1,227 | **2,008** | **4.98** | 7 |

- **b34e5af0 uses more cores.** Its median is 11% higher and above the range of c5f77139, though the ranges overlap. It is higher in each pair, also in the one where it had less steal time. The cause was not investigated.
- **Its alert p99 is higher in each pair,** by 3 to 12 ms, but its median is just inside the range of c5f77139. The p99 of both rises with the steal time, of which b34e5af0 had more in two pairs, so three pairs do not settle this.
- **The window p99 shows no gain** beyond the spread.

## The last close of each run

Only these phases were kept, so the slowest close of a run may be missing. Times are in ms after the close is due.

| phase | c5f77139 | b34e5af0 |
| --- | --- | --- |
| checkpoints, as a count | 6, 5, 5 | 2, 2, 2 |
| all tasks have fired | 737, 676, 694 | 535, 620, 574 |
| all workers have written their checkpoints | 864, 767, 806 | 695, 817, 720 |
| all shards have published | 1,708, 1,638, 1,700 | 1,564, 1,621, 1,555 |
| the last window is visible | 1,769, 1,688, 1,765 | 1,640, 1,697, 1,645 |

In the median, these closes end 120 ms earlier. With both builds, the publication ends 0.8 to 0.9 s after the checkpoints are written, so the target of 1.2 s remains out of reach.

Jet was not measured again.

## The storm

`benchmarks/grid delay --duration 105 --phase-wait 0 --workload gridcheck.workload.measured.AlertBurstLoad`, alternating, with exact output. Delays are in ms. The engine's cores were not recorded.

| commit | alert p50 | p99 | p99.9 | window p99 | input acknowledgment p99 | steal time, s |
| --- | --- | --- | --- | --- | --- | --- |
| c5f77139 | 740 | 3,123 | 3,570 | 11,665 | 2,239 | 1,768 |
| b34e5af0 | 301 | 1,478 | 1,855 | 9,134 | 1,465 | 1,364 |
| c5f77139 | 37 | 96 | 136 | 2,845 | 30 | 348 |
| b34e5af0 | 35 | 89 | 114 | 1,789 | 16 | 2 |
| c5f77139 | 37 | 79 | 118 | 2,232 | 17 | 3 |
| b34e5af0 | 37 | 119 | 152 | 2,241 | 21 | 3 |

Only the last three runs had a quiet host. Both of b34e5af0 are above the one of c5f77139, so they do not show that the storm is no worse.
At 8f88e5bb and 0cce3dba, the alert p99 had been 109 and 104 ms with under 30 s of steal time, and 272 and 559 ms with 600 s or more.
