# Which updates are exact

## Problem

Release 0.1.0 compared only state layouts and types. A higher lateness reopened a closed window of the grid job, a lower one closed a window while one of its
readings waited in the join, and either way the window had two results. A renamed state component silently became zero.

## Where the settings are stored

| option | outcome |
| --- | --- |
| in the layout text of each state | Allows only equality, and makes every stored plan differ from its successor, which prevents the repair of a failing job. |
| derived from the old JAR at each update | A savepoint has no JAR. Kept for plans of format version 1. It builds the graph without planning it, since the old brokers may be gone. |
| a description for each operator id in the plan (chosen) | Independent of the vertices, so a join keeps its identity between the keyed and the broadcast form. One rule, on `vertexId`, refuses that move until its state can be migrated. |

## Lateness

Refusing every change is correct, but a job with a long history could then never change its lateness.

- A switch at one log time, known to all operators, is exact in both directions. It needs the highest log time of all sources at the checkpoint, which the coordinator
  does not see. Not built.
- Higher (chosen): each source task and process function stores the watermark that it announced, and emits nothing behind it. It costs one comparison per record.
- Lower (chosen): only records that wait in an operator can violate the new bound. A temporal join finds them when it restores, and holds its output time until they
  are released. They could wait again in a second join or a reorder buffer, where finding them would need a scan of all records, so those graphs are refused.

## Removed components

Values are converted when they are read, so an entry that was never rewritten still has a removed component, and a later component of that name would read it.
Reserving the name would forbid a rollback followed by the same upgrade. The component is renamed in the schema history instead.

## A record's equals

The combiner's cache needs `equals` to agree with the key's bytes. The derived method is final, but a user's can be too, so the class file is inspected for the
`ObjectMethods` bootstrap. That showed that no resource of a job's JAR could be read on a worker, since `URLClassLoader` opens the deleted file again for each.
