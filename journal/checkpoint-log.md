# A Kafka topic as the durable write of a small region

**Problem.** On the reference deployment, the alert region writes 30 checkpoints of 27 kB per second. The PUT took 32 ms at p50 and 93 ms at p99, and a replicated Kafka write 10 to 18 ms.
On S3 those PUTs would also cost about 580 USD a month ([deployment.md](deployment.md#the-durable-write)).

**Decision.** `weir.checkpoint-log=kafka` replaces the PUT with an append. Markers, proposals and commits are unchanged.

## Options

Only the last was built. The others were rejected by reasoning.

| option | finding |
| --- | --- |
| A store decorator that reads through to the log | An object refers to blobs of many earlier ones, so consolidation would copy most objects and save few PUTs. Every reader of the store would need the log. |
| The same, consolidated into one segment object | Few PUTs, but a second naming layer for restores, savepoints and the collector. |
| The root announces each consolidation | A worker without sources can snapshot before the trigger reaches it. Every worker can derive it from the checkpoint id instead. |
| Each record repeats the blobs that the store lacks | A record refers only to the store. The leader copies one object per worker, and nothing else reads the log. It costs bytes: at 100,000 readings/s, records had 15 kB after a consolidation and up to 80 kB before one. |

## Rules that safety needs

- The collector runs only at consolidated checkpoints. At another one, it would delete a consolidation in flight, which the next checkpoint refers to.
  For the same reason a consolidation waits for the previous one, and an attempt's first checkpoint goes to the store.
- Raft may lose commits, so the committed id cannot prove that the log is intact. Before its first append, a worker stores the topic's id. A tail truncation is detected only through the committed id or a sink's progress.
- A worker that finds its topic deleted does not fail. Its memory has the only copy of the state, so it writes that to the store and then binds to a new topic.
- After a loss, one repair resets all sinks of the region. A sink without the reset could otherwise reach its destination's sequence with other chunks.
- Any finite retention loses the tail in a long enough outage. The root deletes records instead.
- An append that has timed out can land after later ones, so the last record is not always the newest. A recovery reads three records per worker, and the whole log unless they are consecutive.

## Measurements

`benchmarks/deployment/local --rate 100000 --duration 40 --faults kill:alerts@30` has three brokers and the delays of S3. It ran once for each design on a shared machine, with exact output and no window close. In ms:

| durable write | write p50, p90, p99 | alert p50 | input acknowledgment p50 | verdict to deployment | largest alert delay |
| --- | --- | --- | --- | --- | --- |
| store | 57, 115, 152 | 179 | 14 | 233 | 1,157 |
| log | 8, 17, 42 | 55 | 8 | 343 | 1,070 |

## Faults

One run each, of the grid job on four workers, one broker and a directory store. The machine was shared and overloaded, so these runs do not compare the delay with that of the store.

| run | result |
| --- | --- |
| 100,000 readings/s; two killed alert workers, a killed leader, a savepoint | Exact. Fault delays of the workers: 1,369 and 540 ms. From verdict to deployment: 200 and 94 ms, reading the whole log. |
| 50,000 readings/s; topic deleted, then a killed alert worker, a stop, and a kill of all nodes | Exact. Appends resumed 235 ms after the first failure. From verdict to deployment: 83 ms, reading three records. The log held 90 to 130 records. |
| 50,000 readings/s; topic deleted while its worker was paused, then that worker killed | The region stopped with the cause, and `main` continued. After `reset-sink`, no output was missing, and 40 alerts and 4 rejects were repeated. |

The simulator at first missed a planted bug that trims too much: its attempts rarely reach the 65 checkpoints after which trimming begins. That made the interval a parameter, which it sets to 2 to 8.
It still missed the bug, since its small regions ran on one worker. With two workers in half of the seeds, it finds it at seed 935.
