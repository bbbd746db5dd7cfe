# Operations on a job that makes no progress

## Problem

In 0.1.0, a stop, a savepoint and an update all waited for one checkpoint with empty channels and published output, and the root took no further checkpoint meanwhile.
A failing job never reaches it. With one sink down, a savepoint stopped the other sinks for 60 s and was then refused. The only command left was `cancel`,
which deleted the state, together with committed output whose input was acknowledged.

## Decision

The two conditions are independent, so a base records each: `unaligned` and `unpublished`. Channel state restricts the next plan to the same tasks.
Unpublished output only requires that its sink stays. Each operation waits just for what it needs.

| option | outcome |
| --- | --- |
| Always take the last committed checkpoint. | Not built. No savepoint of a healthy job could be restored at another parallelism. |
| Have the root confirm the backlog's publication before it aligns. | Not built. The other sinks continue, but a job with a sink down still gets no aligned savepoint. |
| Report the aligned checkpoint at its commit, and again at its publication. | Chosen. Sinks accept input during an alignment, so it succeeds while a destination is down. |

A failing job's last checkpoint nearly always lists chunks, since a checkpoint cannot record the publication that follows its commit. Reading the checkpoint
would therefore make almost every `cancel` of a failing job need the flag. Instead, an attempt starts only the sinks, which compare the chunks with the destination's progress.

A pin of the last committed checkpoint races with the garbage collector, which runs after each commit notice. The leader withholds later notices until the pin is stored.

## Repairs

A repair is part of the deployment, next to its base. Every checkpoint of that attempt contains it, so it is dropped exactly when the base advances. That needs no
acknowledgment and no list of applied repairs in each task. Rewriting the checkpoint in the coordinator was the alternative; it needs the connectors, which run only in workers.
A task refuses a repair before its first snapshot, so no checkpoint can hold a part of it.

## Limit

The coordinator does not read a checkpoint's channel state. It treats every checkpoint that it did not request as unaligned, also if its channels are empty.
