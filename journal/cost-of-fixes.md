# What the fixes after 0.4.0 cost the grid job

The fixes touch `emit`, fragments, the key cache and the size of a channel's window, so the grid job was timed against c5f77139. Both series ran on one quiet machine of 32 cores, at 2 million readings/s,
cold and alternately, in the order of the rows. Every run's output was verified and exact. Delays are in ms, and the steal time is the sum over the run.

## Without a fault

`benchmarks/grid delay --duration 110`

| commit | alert p50 | p99 | window p50 | p99 | steal time, s |
| --- | --- | --- | --- | --- | --- |
| c5f77139 | 32 | 105 | 1,707 | 2,828 | 33 |
| 4fd8d207 | 29 | 63 | 1,297 | 2,284 | 4 |
| c5f77139 | 29 | 55 | 1,108 | 1,892 | 2 |
| 4fd8d207 | 28 | 54 | 1,186 | 1,973 | 1 |
| c5f77139 | 30 | 65 | 1,390 | 2,312 | 10 |
| 4fd8d207 | 29 | 62 | 1,210 | 2,279 | 37 |

No difference exceeds the spread. 4fd8d207 precedes the limit on a channel's drain time.

## A slow worker, and then a killed one

`benchmarks/grid delay --duration 55 --warmup 10 --phase-wait 1 --faults 'slow:worker-2:15@28 kill:worker-3:5@38'`

| commit | alert p50 | p99 | window p99 | CPU time of the whole run, s |
| --- | --- | --- | --- | --- |
| c5f77139 | 32 | 76 | 15,819 | 1,506 |
| 60ab15aa | 33 | 71 | 3,303 | 1,526 |
| c5f77139 | 30 | 60 | 8,204 | 1,358 |
| 60ab15aa | 30 | 63 | 15,630 | 1,331 |
| c5f77139 | 30 | 69 | 7,426 | 1,384 |
| 60ab15aa | 30 | 70 | 2,742 | 1,375 |

The windows' phase was not controlled, so their delay says nothing about the builds. Whether the slow worker backpressured the sources was not recorded, and c5f77139 was exact too.
60ab15aa has the limit on the drain time. It precedes the changes to waiting records and to the size of batches, which are not timed here.
