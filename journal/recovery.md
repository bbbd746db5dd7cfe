# Recovery

**Problem.** After a lost worker every task reloaded its state from the store, and nothing was published until the slowest had. The cost grew with the state of the whole job.

Unless a figure says otherwise, it is from the grid job at 500,000 readings/s on four workers, on a machine that other jobs kept at a load average of 50 to 400 on 24 cores.
The end-to-end delays of those runs were useless (in one the load generator itself was 45 s late), so the gains below are phases from the nodes' logs, from single runs.
`benchmarks/recovery-phases` prints them. The end-to-end figures of one quieter run are in `docs/internals/recovery.md`.

## Rollback in place

| option | normal path | rollback | verdict |
| --- | --- | --- | --- |
| reload from the store | nothing | 450 to 790 ms of CPU and 113 MB of reads for a task with 500,000 keys | the starting point |
| keep the deltas on local disk | a second write of every delta | scans the whole log for the last version of each changed key | not built: costs more on both paths |
| logical before-images, undone by ordinary writes | a blind write must read the older layers first | independent of flushes | not built: puts store reads on the write path |
| before-images of the active table | one copy for each entry's first change in an interval | 12 to 14 ms for the same task and two intervals, no reads | chosen |

The cost was measured with one store of 500,000 keys and 40-byte values, 6,272 updates per checkpoint, in thread CPU time per update including snapshots and drains, with and without
the copy, alternating three times: 529, 568 and 581 ns against 525, 539 and 515 ns. That is about 33 ns per update, with a spread as large as the difference.

An earlier attempt failed because a before-image is valid only while the layers stay as they are. Three rules fix that:

- A flush freezes its tables at snapshot n, but starts to read them only once no rollback can go back beyond n. Until then, a rollback simply unfreezes them.
- When a flush ends and the newer entries move onto the flushed table, each retained "was absent" record is replaced by that table's entry.
- A dropped namespace keeps its tables until its interval leaves the history.

The history has three snapshots and does not follow commits, so a coordinator outage cannot make it grow. An append records only the list's former length.

**Mistakes.** A flush that had not started held no reference to its frozen tables; when memory pressure shortened the history by two at once, a dropped table was freed twice. The simulator
found that in its first run, after 300 seeds of the model test had not. And three snapshots are enough only if the old attempt stands still. With a dead worker it does, but in a planned move it takes
a checkpoint every 25 ms, so the coordinator now suspends checkpoints first. Holding checkpoints back whenever commits lag was rejected, since it would put Raft's tail into the alert delay.

## The rest of the fault delay

| change | phase | before | after |
| --- | --- | --- | --- |
| rollback in place | deployment until a survivor that gets no state runs | a reload, as in the next row | 30 to 137 ms, 0 bytes read |
| a loading task takes part in checkpoints | deployment until the first commit | at least the load: 721 and 748 ms | 165 to 464 ms |
| no wait for the next reconciliation | verdict until deployment | 216 to 255 ms | 49 to 110 ms |
| class loading before tasks move to a new process | deployment until the first commit | 1,160 ms | 794 ms |

- **Loading.** The plan was to speed up the replay, which runs at 140 to 250 MB/s per task. But alerts do not pass through the window tasks at all. They waited only because a checkpoint needs every task
  and because 512 KiB of credit blocks the join. A task without its store can still snapshot: its state is the base's, and its input is channel state. With a reserve of credit, the load
  leaves the critical path for as long as the reserve lasts. The reserve stays on the heap, because spilled frames would come back from the store in 16 KiB reads.
- **The 200 ms** looked like Raft and store latency on a busy disk, but a planned move, which takes the same steps, needed half as long. The restart time was compared with a clock reading
  from just before the failure was logged, so the restart waited for the next periodic check.
- **A new process** loaded 2,900 classes on the critical path, about 1,100 of them Kafka's. It now plans the job and creates one empty task of each vertex while it waits. Its code is still
  uncompiled when the tasks arrive. Running the job on real input in advance would fix that, but would repeat the side effects of user functions.
- **Kafka clients are not kept.** The lost shards and partitions need new clients in any case, in parallel with the survivors', and the fault delay is the maximum over all of them.
- **Concurrent loads are bounded.** A rescaling from 4 to 3,000 tasks started them all at once and exhausted the heap. With eight at a time it ends, but one worker reads 10 GB, since every new task
  replays its former task's whole log. Sharing that replay among a worker's tasks would remove this; it was not built.

## Coordinator outage

The 20-minute run passed at the first try. It showed that the store grows by 138 bytes per reading meanwhile (163 in a second run, on the later state backend). The root could collect garbage without a commit if the coordinator also fenced attempts in the store,
but that would free only the state files, a fifth of the growth: every checkpoint object holds some pending output, and so stays referenced. It was not built.

## A killed alert worker

On real machines, the largest alert delay was 1,530 ms. The phases ended at these times after the kill, in ms:

| verdict | deployment | tasks created | versions read | writers open | markers under 10 ms again |
| --- | --- | --- | --- | --- | --- |
| 133 | 292 | 483 | 616 | 810 | 1,720 |

The successor already ran the same parser and join for the main region, so its code was assumed to be compiled. A compiler log of a kill on one machine showed that the JVM discarded both loops at the first record.

| cause | change |
| --- | --- |
| A restored offset lies inside a batch, and no earlier record had been skipped. | The decoder skips when it opens the batch. |
| The first forced read of a deferred record takes a new branch. | That check is not inlined. |
| The join's output has another consumer class in each region. | The lookups are not inlined, so only the join's short loop is compiled again. |

Before, the parse loop had no optimized code for 590 ms. After the changes it kept its code. Each is one run at a million readings/s on a shared machine, whose fault delays, 934 and 1,023 ms, show only its load.

A Kafka writer now finds its five transaction coordinators with one request, and connects to them in parallel. By count, that saves about 14 round trips; it was not timed.
The restore still reads the versions with about 12 dependent GETs.
