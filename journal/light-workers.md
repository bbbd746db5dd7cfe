# Many lightly loaded workers

400 workers used 47 cores for a load that 5 large ones handle with 8.5. Between closes it was 36: about 2.5 for the alert worker, 7 for the 16 source tasks, and 26 for workers with 5,000 readings/s each.
With the changes below except the JIT options, and with unrelated changes of the same hour, one run at the full shape used 26.5 cores. The target of 18 is not met.

## Method

Four to nine workers of `1500m` ran behind one relay on a shared machine. Each had the full shape's 7 window tasks, 16 producers, 32 sink shards and 5,000 readings/s.
Patched classes imposed that shape's batch size, flush interval and checkpoint interval. Figures are CPU ms per second of one worker, from single runs; the rows of one run had the same conditions, and equal workers differed by up to 12%.
Before any change, such a worker needed 19 between closes, against about 69 on the virtual machines, so this model understates the cost of wake-ups.

## Wake-ups

A slow channel fills a batch each second, which the relay forwarded at once, and each grant went back alone. Now both wait for the network tick.
A frame waits only while the sender has half of its window, which covers any next frame; a grant is repeated at once if that stops being true.
Edges into windows and sinks also reported their time every 1.5 and 2 s on 134,400 channels, although no record waits for it.

| separate runs; context switches per second | network thread | event loops | timer | the relay's network thread |
| --- | --- | --- | --- | --- |
| both changes | 18 | 41 | 23 | 64 |
| without deferral | 38 | 63 | 36 | 107 |
| with the former flush intervals | 26 | 47 | 28 | 67 |

The memory guard read `/proc` every 100 ms. An interval in proportion to the free memory took its thread pool from 2.4 to 0.6 ms/s.

## Threads

| one run of 130 s | event loops, ms/s | their context switches per second |
| --- | --- | --- |
| always 7 threads | 23.1 | 49 |
| **one thread until the work exceeds a tenth of a core by 40 ms** | 16.2 | 21 |
| the same with 150 ms | 16.4 | 22 |
| `--threads 1` | 13.6 | 17 |

The first attempt used one thread only for bursts of up to 2 ms, which a checkpoint exceeds: it left 38 context switches per second.

## JIT options

Compilation was about half of the first 150 s. The first guess, later C2 thresholds, was wrong: profiled C1 code is three times slower than plain C1 code.

| one run of 150 s, one thread | process, ms/s | event loop |
| --- | --- | --- |
| the options of large workers | 47.3 | 9.1 |
| default inlining, no thresholds by class | 42.9 | 10.3 |
| the same with thresholds times 5 | 51.0 | 20.6 |
| the same with thresholds times 25 | 63.6 | 30.6 |
| `FreqInlineSize=70` and `InlineSmallCode=600`, no thresholds by class | 39.0 | 10.6 |
| C1 only | 30.1 | 11.0 |

C1 alone is cheapest, but any worker may receive a source or the alert region, which need C2. Workers below 2 GiB now have the lower inlining limits and a fifth of the thresholds: 42.5 and 43.1 against 52.1 and 55.2 in one run.
In one pair of runs on a backlog of 30 million readings, those limits changed the readings per CPU-second from 233,000 to 292,000 cold, and from 518,000 to 498,000 warm; without compilation time, the warm loss is 9%.

No gain beyond the noise came from still less inlining, no loop optimizations, the `dontinline` lists, later C1 thresholds, less type profiling, or a class archive of 21,700 classes, whose use was not confirmed.
Two collector threads instead of seven saved 0.8 ms/s. That was not kept, since the alert worker's pauses could grow.

## An idle job's requests

Each coordinator read the store's identity, its registration and its challenge every second. It now reads the first two every 9 s and after a gap.
An idle job on 3 coordinators and 4 workers makes 4.0 GET/s instead of about 10, and 0.2 PUT/s.

A worker without changes still writes, or sends its part to its group. Recovery finds a durable checkpoint by counting its objects, so an omitted write needs another proof of completeness. That is not built.

## What remains

Between closes, a worker needs about 18 ms/s in this model: 7.5 for its event loops, 5 for compilation, 2.7 for the network and 1.8 for timers.
Snapshots are over a fifth of the event loops' time, because busy sources request a checkpoint about every 3 s.
