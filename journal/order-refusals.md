# Graphs whose order a sorter cannot keep

## Problem

A function that emits versions sorts its input by log time, and so do the operators around it. Three rounds of patches each fixed one graph and left another that answered wrongly
without an error ([stale versions](bugs/flat-map-versions-stale.md), [reordered pairs](bugs/sorter-reorders-interval-join.md), [overtaken results](bugs/results-overtake-held-records.md)).
There are two causes. The log times of an interval join's results do not ascend. And the results of one stateless call share a stamp, which is all that orders records without an origin wherever result paths do not compare.

## Options

| option | verdict |
| --- | --- |
| let pairs bypass the sorter | 0.3.0 did so in sinks. It does not work in a function, and new pairs overtake held ones. |
| make all result paths comparable: a timer's path sorts last, and a function directly behind a window compares paths | Not built. It would keep the order of the `flatMap` graphs, but the records in existing checkpoints have paths that contradict their emission order, and would need a migration in joins, sorters and channels. It does nothing for pairs. |
| **refuse in the planner, and name the change** | Chosen: `OrderCheck`. It runs in no task, and each named change has a test. |

Only planning calls the check. Building and describing a graph do not, since an old JAR must still describe its savepoint, and a stored job must drain its channels before its graph can change.
For that drain the sink's bypass stays: without it, the pairs in flight at the upgrade would be sorted, which 0.3.0 did not do.

## The named changes

- A `reduce` behind the multiplying operator gives each result its own stamp. It must have the key of the preceding stateful operator. With another key, the results pass different tasks, whose clocks order them.
  The planner cannot compare keys, so the manual promises the order of such results only for each key of the last stateful operator.
- The first guess for united branches was the same `reduce`. It does not work: the `reduce` has the two channels itself, and one in each branch loses even the order between different results.
  Side outputs of a stateful operator do work, since each result has its own stamp.
- A sink of their own does not help the pairs if the version function itself has a second consumer, and a second copy of the function would start empty. A window of 1 ms keeps all state: it emits the pairs
  with their own timestamps, in the order that the sorter would give them.

The check cannot see that a `flatMap` emits at most one result, or that two filters exclude each other, so it also refuses some graphs that were correct.

## What the property test found

`RandomJob.createWithOrderMarks` adds interval joins and shuffled `flatMap` results, whose marks a sink or the version function checks. Against 0.3.0, 17 of the seeds 0 to 199 fail: 13 with reordered
results of a `flatMap`, and 4 with reordered pairs. A first version shuffled by the result's index, and found none of the 13 in its 200 seeds.

It also found two hangs of 0.3.0. A sorted function without state passed its sort keys on as stamps, which its consumers waited for forever; that graph is now refused.
And a function with two states never ran if their prefetches evicted each other from the cache.

Seed 393 stopped reading without a majority. A task above its budget of state memory takes no record until two or three snapshots have flushed its tables, and an outage limited checkpoints to one a second.
The first guess, that the timeout was too short for such a graph, was wrong: the outage itself had slowed the job, against P5. `IntervalRule` now keeps the normal interval while a task lacks memory.

## Ties between two operators

Seed 114600 of the order job reported a wrong join result without faults. A timer's result (timestamp 5000, log time 5300) and an interval join's (both 5300) reached one version function, in an order that the manual leaves open.
A version never precedes its key's previous one, so the timer's took effect at 5292 in one order and at 5300 in the other, and a record at 5292 looked it up. The batch computation knew only one of these two valid outputs.
It now computes both extreme orders, and a job whose lookups differ between them is drawn again: 1 of 1,001 accepted jobs in seeds 114000 to 114999.

Sorting such ties by timestamp would make the output unique. Ascending order contradicts the emission order of a function with timers, whose timer runs after the records of its log time and has the lowest timestamp.
Descending order contradicts it for a timer that is set behind the watermark. Either would exchange a choice between two valid outputs for a violation of the order of emission, so neither was built.

The [roots of result paths](bugs/reduce-with-another-key-reorders.md) now sort a timer's result after that of an interval join. No test shows this: in three attempts the timer's result also came last without roots.
Two windows or two interval joins [still tied](bugs/united-aggregations-tie.md), and now have one order too. Pairs of one join and key with one log time keep their order of emission, which follows their input's arrival.

## A `reduce` with another key

The planner cannot compare two key functions, and up to 0.4.0 such a `reduce` lost the order. [Roots in the result paths](bugs/reduce-with-another-key-reorders.md) now keep it, without a migration. The refusals remain for the stored paths that have none.

## Stored jobs

Three jobs of 0.3.0 on a real cluster stopped after the upgrade, and continued after the `reduce`, the separate sink and the window, without a missing or repeated result. The `reduce` needed no override.
The other two needed two each, because the update rules cannot tell a moved consumer from a removed one, and the last records always wait in the sorter of a stopped job.
