# Checking a sink's progress

The runtime took the higher of its own and the destination's sequence, and each sink read absent progress as 0. Three reproductions showed the result:
a failover to a lagging PostgreSQL replica left a silent gap, a second restore of a savepoint repeated output, and a Kafka sink that was removed and added again skipped its first chunks.

## Where the decision is made

| option | verdict |
| --- | --- |
| Mark a savepoint as used, in its location | Misses a copy of it and a resumed original, and needs write access. Not built. |
| Continue under the original job's id | Two restores would share one identity, and skip each other's chunks. Not built. |
| A read-only query before the writer opens | Another job can publish between the query and the opening. Not built. |
| The sink reads and replaces progress atomically, and asks the runtime in between | Chosen. One check serves all sinks, a refused job displaces nobody, and a repair is only another answer. |

Two cases needed stored state.

- A destination that is ahead of the checkpoint would heal by retrying: failing attempts still commit chunks, until their numbers cover the foreign ones. So the shard checkpoints the conflict before it fails.
- An added sink cannot tell its own progress from that of a removed sink with its id. It takes no input until it has read the sequence, and continues after it.
  Holding the first publication until the claim is checkpointed was rejected, since a stop would wait for a checkpoint that never comes.

## The cost of an outage

Each checkpoint listed every waiting chunk, and each chunk kept its checkpoint object, with that list, in the store. Two minutes with 106 kB of output took 348 MB.
The chunks cannot be joined into larger ones, since their numbers may already be in the destination. They are packed into one blob instead, 16 of similar size at a time,
once the oldest has waited for 16 checkpoints. The same outage, with 98 kB of output, then left 202 KiB.

The first version merged all small packs at each restore. With a restart every three checkpoints it wrote 36 MB for 0.6 MB of output. With the same rule as in a running attempt it stays below 4.8 MB.

## PostgreSQL upserts

Keys that a `uuid`, `char(n)` or `citext` column considers equal have different hashes, and the encoder cannot ask the database. One shard by default would have changed the shard count of existing jobs,
which an update refuses. So the plan routes all records to the first shard if the catalog does not prove that the keys stay distinct.

`DISTINCT ON` made results depend on batching: it merged rows with null keys, hid a constraint violation behind a later row, and hid rows from triggers.
Nulls are handled in the statement. A table with triggers or further constraints gets one insert for each row, in a PL/pgSQL loop within the same request.

| µs per row, three alternating runs | 0.1.0 | now |
| --- | --- | --- |
| primary key only, new keys | 9.7, 11.3, 11.2 | 10.2, 11.5, 11.7 |
| primary key only, skewed keys | 6.0, 7.7, 6.6 | 6.8, 7.8, 9.0 |
| with a check constraint, new keys | 10.5, 10.9, 12.7 | 18.9, 21.5, 18.0 |
| with a check constraint, skewed keys | 6.6, 5.9, 7.6 | 28.8, 31.9, 33.7 |

These are 100,000 rows through one writer in a cold JVM, with PostgreSQL 15 on a shared machine whose load exceeded its 32 cores. Each run checked the sum of the table.
