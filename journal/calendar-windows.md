# Calendar windows and early results

## Days and months

Three places round a timestamp to its pane: the sender's two caches and the window operator. Each already kept the bounds of the last pane, so only the miss calls `WindowBounds`, and a record of a fixed window runs the same two comparisons as before.
A calendar window is one pane, so it uses the tumbling window's table and firing.

## A changed time-zone database

The bounds depend on data in each worker's JDK. A sender with other rules than the receiver would merge two days into one accumulator, and a restore with other rules would split an open day into two windows.

| option | verdict |
| --- | --- |
| a hash of the rules in the state's layout | Not built: any change of the zone, also of its history, would cost the state. |
| store the rules in the plan, and use only those | Not built: after a change in law, the job would silently keep the old midnights. |
| combine in panes of 15 minutes, so that only the receiver reads the rules | Not built: receivers can still disagree, offsets before 1980 are not multiples of it, and a replay of quarter-hourly readings would combine nothing. |
| require empty channels for an update that changes the rules | Not built: the job that needs this update is failing, and reaches no such checkpoint. |
| store the rules in the plan, compare each window that gets a record with the worker's rules, and store a hash of the open windows' bounds | Chosen. A rolling JDK upgrade changes nothing until the first day that differs, and the job stops before that day has a record, so an update continues it exactly. |

The sender stores the hash too, since combined accumulators in channels name only their pane's start. It omits closed windows only in a checkpoint with empty channels.
Each sequence of adjacent windows with records has its own hash, so [a record that is dated years ahead](bugs/zone-update-with-misdated-record.md) adds only its own window.

## Early results

A window must know which keys to emit first, and which have changed since, through any failure: a lost correction leaves a wrong row until the final result.

| option | cost for a punctual record | verdict |
| --- | --- | --- |
| a timer for each key and window, as a Flink trigger has | a second lookup | not built |
| a flag in each accumulator, and a scan for each round | none | Not built: a round costs all keys of all open windows, and the flag changes the stored format. |
| a set of changed keys on the heap | none | Not built: unbounded after an outage of many meters. |
| one scan of the pane, and a keyed table for the records behind its position | two comparisons for each batch | chosen |

The table's namespace is the due time, since nothing may write to a namespace while it is drained. Early results have the operator's output time as their log time, so a sink that sorts by log time neither holds nor reorders them.
Discarding an early function's writes was rejected: a function that appends to its history and reads it back would silently see another history than in its final call.

## Speed

[The manual](../docs/guide/metering.md#figures) has the figures. The edge's pacing first assumed a close every 15 minutes. With the exact ends, `days` went from 5.99 (4.34-6.45) to 4.92 (4.90-6.66) million events per CPU-second on a busy machine: no measurable gain, and it stays because it shares `WindowBounds`.
Half of the small replays whose event time advances by a day each second waited for about 4 s, with fixed and with calendar windows. The cause was [the first limit of the sources' alignment](input-alignment.md#the-first-limit).
