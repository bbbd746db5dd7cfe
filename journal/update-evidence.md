# Updates and old data: missing evidence is a mismatch

## Problem

Seven known issues had one cause. A plan of 0.1.0 or 0.2.0 lacks its operators' inputs and its sinks' keys, headers and types. A finished file lacked its fingerprint, and an old writer id its count of intervals.
Release 0.3.0 assumed that whatever was missing equalled the new graph. Each journal file then proved that no fix exists, from the premise that an ambiguous restore must continue.

The two overrides had the same form: `--allow-dropped-state` and `--allow-partial-results` were booleans over three and seven checks. The option that was advised for removing one operator also lost 31 of 90 readings at another sink.

## Decision

| missing evidence | rule |
| --- | --- |
| the graph of an old plan | The stored JAR or `--previous-jar` builds it, `StoredPlans` compares it with the plan, and the ordinary rules apply. |
| whether new code divides records between two paths as the old did | Refused while records wait on one path. Savepoints always store the code digest. |
| the types of untagged PostgreSQL rows | The described plan lists them, and later plans keep that list until a type changes. That change needs a sink without rows. |
| the fingerprint of a finished file | Only `accept-log` adopts a file. A recovery keeps it unknown. |
| the unit of an `interval` | Always refused. |

An override is an operator id and the suffix of one `UpdateCheck`. `UpdateRefusals` collects all failed checks of a plan, so the user sees every loss that the printed options accept.
An override that names no operator is refused, unless the last request had it: the leader repeats that request when it resumes a job by itself.
`--allow-dropped-output` names no sink, since it covers only removed ones, each of which `--allow-dropped-state` must name.

## Options

| option | result |
| --- | --- |
| more inference from the state | It cannot work: both sides of a broadcast join have equal plans (`OperatorBypassTest.findsEqualEarlierPlansOnBothSidesOfABroadcastJoin`). |
| operator ids without a suffix | One id would still cover several checks. A renamed component of an accumulator both erases values and starts at zero. |
| a new window needs no option if the update drops another, as in 0.3.0 | That disabled the check for every new window. A renamed one now needs both options, which one refusal prints. |
| the code digest as an entry of the plan | No format change, but each update would change the plan, which the leader compares to recognize a base. The current spec's digest suffices, since every accepted update was checked against the same waiting records. |
| no code check for windows and timers | The first choice, since they nearly always have state, so a union of their input and output refuses every code change. But exchanged filters then lose and repeat their pending results as they do for a join, and the same structure shows it. Such a job now needs `ID:code` for each code change. So does a failing job with any bypassed keyed operator, whose channels hold records. |
| accepting a window or timer without pending results | Only a scan of its keyed state shows that, and a job with input has no such moment. |
| refusing each untagged number that looks like a date | No plan entry, but it stops an unchanged job whose `long` times are in the first 28 hours of 1970. |
| the known job's JAR for any savepoint with an equal plan | That job may have been updated since. Its attempt or its base must now be the savepoint's. |

The first estimate was that the bypass needs to exist only in the stored graph. An update can also add one and narrow the filter behind the join, which leaves the paths through the join equal, so either graph counts.

`InferredFloors` estimated the lateness of 0.1.0 from its windows and timers. It first stayed, but only one case still reached it: a deployment that 0.2.0 or 0.3.0 planned from such a savepoint, before its first checkpoint.
That deployment now fails until an update names the previous code. The floors that those releases stored are still read, and so is `UnknownLateness`.
That failure did not occur in its first test: each restart let the base adopt the descriptions of the deployed plan, if their structure was equal. A restart now describes no such base.

## Test

`RandomRestoreTest` restores savepoints that the three releases wrote for one job, with up to three intended and two mistaken changes out of twelve.
On 0.3.0, without the previous job and with its boolean options, 24 of the first 90 seeds give wrong output without an error. This release passes 1,500.

## What stays undetectable

- **Previous code with an equal plan, but another graph.** The two graphs of `findsEqualEarlierPlansOnBothSidesOfABroadcastJoin` store the same plan, and a savepoint holds no code. The same applies to a lateness under 0.1.0, or a sink's key, header and types.
- **A key function that agrees on [the samples](bugs/update-changes-key-function.md), or another meaning of a stored value.** Whether two functions are equal is undecidable, and refusing every new JAR would end updates. `declareStateSetting` makes it checkable.
- **An untagged PostgreSQL row whose component had already changed its type under 0.2.0 or 0.3.0.** The `int` and the `long` 20270105 have the same bytes, and no stored plan has the first type.
