# One checkpoint for a close

**Problem.** At the [full size](full-size.md), a close waited 0.5 to 1.6 s for its watermark, and then for two or three checkpoints in a row, of which one is in flight at a time:
the one requested 300 ms before the close, the one that the first result requested, and one for the tasks that its markers had overtaken.

## Options

| option | verdict |
| --- | --- |
| Send the trigger early, and let each source hold its marker until its time has passed the close. | Not built. A source behind a broadcast join also needs the versions' source to hold its marker, by an unknown margin. A stalled source would keep the only checkpoint in flight until a timeout. |
| The sources report their crossing to the root, which then triggers. | Not built. The first result already proves that every source before it has sent the closing time. |
| **The first result requests the checkpoint, the root keeps routine ones out of its way, and the tasks finish the close before their snapshots.** | Chosen. No checkpoint is in flight while a source is awaited. |
| Let every checkpoint of a windowed job wait for firing and for credit. | Not built. Under backpressure it would lengthen all of them. |

The early trigger would save the request's way up the tree and the trigger's way down. At the full size, the close's checkpoint started between 34 ms before and 151 ms after half of the tasks had begun to fire, in six closes.
The last task ended 50 to 440 ms after that start, so the trip mostly overlaps the firing.

`CloseRule` has both waits, and derives them from the smoothed duration of the checkpoints that wait for no close:

- **A routine checkpoint** does not start within 1.5 durations of the close's expected time. With 1.0, three of four simulated closes still had one in flight. The leads of `EdgeRule` stay, since they bound the close's deltas; the root drops those that come too late.
  A wrong estimate of the close's time only spaces the routine checkpoints by up to three durations, so a stalled source needs no timeout of its own.
- **A task waits** for its firing and its output for at most one duration more than usual, since a further checkpoint would cost that much. So a close on many workers is one checkpoint, and a long one on a fast store remains a pipeline.
  A close's own duration can only lower the estimate. Otherwise each wait would lengthen the next.

A sink's requests are routine. Otherwise its request for the first results could overtake the window task's, and start a checkpoint that waits for nothing.

## Each change's gain

### In the simulator

`WideCloseTest`, with 48 workers, five seeds and two closes each, at 357c14f6 with the changes switched off in turn. Figures are the least, median and largest. Times are virtual ms after the close is due, and firing takes no time.

| build | a source holds the closing time | closes with one checkpoint | committed | visible |
| --- | --- | --- | --- | --- |
| neither | 0, 219, 449 | 3 of 10 | 615, 894, 1,105 | 1,618, 1,942, 2,206 |
| [no marker delays the watermark](bugs/marker-delays-closing-watermark.md) | 0 | 3 of 10 | 579, 650, 912 | 1,618, 1,765, 1,877 |
| and `CloseRule` | 0 | 10 of 10 | 537, 600, 843 | 1,650, 1,743, 1,843 |

So at that shape the bug was most of the wait, and the rule gains about 50 ms. It gains more where firing takes time or a checkpoint is slow. `CloseCheckpointTest` adds 400 ms to each request of the store; these are its commits in three seeds:

| case | without the wait: two checkpoints | with it: one |
| --- | --- | --- |
| each task fires for 200 ms | 1,680, 1,820, 1,778 | 1,314, 1,316, 1,353 |
| the results that a task holds until its snapshot exceed its credit | 2,820, 2,667, 2,713 | 1,779, 1,693, 1,867 |

### At the full size

400 workers on the same 25 machines, without history and with windows of 60 s. One run each, with exact output; that of c5f77139 had more steal time. The builds also differ in the Kafka sink, the byte budget and speculation, and none has the change of the fetches below. Times are ms.

| build | half of the tasks fire | checkpoints | the last is written |
| --- | --- | --- | --- |
| c5f77139 | 1,164, 463, 401, 526 | 2, 3, 4, 3 | 2,454, 2,528, 2,133, 2,274 |
| 8974c87e, whose budget still split two closes | 379, 250, 214 | 1, 2, 2 | 2,244, 2,297, 2,121 |
| 923f6c3d | 333, 247, 217 | 1, 1, 1 | 1,535, 1,807, 1,449 |

That one checkpoint has 414 to 446 MB, of which 265 are results. Its markers take 0.2 to 0.5 s, and its write 0.8 to 1.0 s.

### The fetch after a close

The watermark was still 200 ms late. The versions' source went back to fetches 100 ms apart once its own time had passed the close. But a reading stays in Kafka until the versions have passed it,
so the readings' closing records waited for that fetch. The interval is now a quarter of the distance to the nearer close, before or after.

`benchmarks/grid delay --rate 200000 --duration 36` with windows of 4 s, on 12 reserved cores of a shared machine, with exact output. These are the ms until the last source had sent the closing time, without the closes of the cold start.

| run | each close |
| --- | --- |
| before | 125, 133, 127, 140, 119 |
| after | 68, 35, 37, 28, 35 |
| before | 150, 115, 113, 131, 123, 28 |

The fourth run exceeded the cores' time limit. In the second, the load generator started 2.6 s late, and the closes of the first 15 s took up to 7.6 s.

## One machine

`benchmarks/grid delay --duration 66 --warmup 10 --phase-wait 0` on 32 otherwise idle vCPUs, alternating, with exact output. Each run has a cold close and a warm one, which a pair of figures gives.
25f0b49a also has the other changes of that day. Times are ms.

| build | window p50 | p99 | alert p99 | firing starts | last write | published | visible | cores | seconds that vCPUs waited for the host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c5f77139 | 1,661 | 2,595 | 109 | 243; 177 | 1,190; 2,273 | 2,575; 2,265 | 2,656; 2,268 | 6.7 | 25 |
| 25f0b49a | 1,356 | 2,134 | 74 | 121; 51 | 1,151; 1,449 | 2,126; 1,614 | 2,168; 1,722 | 6.0 | 7 |
| c5f77139 | 1,368 | 2,238 | 70 | 213; 148 | 1,098; 1,127 | 2,233; 1,794 | 2,272; 1,861 | 5.7 | 4 |
| 25f0b49a | 1,295 | 2,036 | 74 | 113; 62 | 1,012; 1,144 | 2,026; 1,729 | 2,080; 1,782 | 5.5 | 1 |
| c5f77139 | 1,748 | 3,930 | 214 | 210; 168 | 1,101; 1,916 | 2,011; 3,925 | 2,078; 3,969 | 5.8 | 302 |
| 25f0b49a | 1,330 | 2,548 | 247 | 129; 44 | 1,261; 1,527 | 2,543; 1,590 | 2,592; 1,632 | 5.7 | 126 |

**The target of 1.2 s is missed.** The host disturbed the old build's runs more, so the quiet second pair is the fair one: it gains 0.2 s, of which 0.1 is the watermark.

| where a close's time goes now | cold | warm |
| --- | --- | --- |
| the closing time leaves the last source | 36 to 41 | 30 to 41 |
| half of the shards have begun to write to Kafka | 200 to 270 | 60 to 110 |
| from then until the last has published | 1,790 to 2,270 | 1,530 to 1,620 |
| the consumer's rest | 40 to 50 | 40 to 110 |

The wait before the first write is nearly gone. The rest is the broker, which takes a partition's million records in 1.5 to 2.3 s, as [before](speculative-firing.md#result).
It shares 16 vCPUs with the load generator and the consumer, and those are 8 to 15 busy during a close. The engine would be the next limit: its last write ends after 1.0 to 1.5 s,
and the release takes twice as long in a cold close. Neither was changed.

## Wrong guesses

- The review expected 1.3 to 2 s from this design alone. With the bug and the byte budget, it brought the last write forward by about 0.75 s on quiet machines, where a small checkpoint takes 0.3 to 0.7 s.
- The wait for credit seemed needed for any large result. A task with a blocked output has not finished firing, so the first wait covers that. The second matters for the buffers that a task packs at its snapshot.
- `WideCloseTest` counted checkpoints from the due time, as the table above does. One that commits before the sources cross the close delays nothing, so it now counts from that crossing.
- `close-phases` counted the checkpoint after the last firing, and so showed two checkpoints where one had all results.
