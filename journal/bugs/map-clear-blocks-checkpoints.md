# Clearing a large map blocked checkpoints

- **Found by** a developer's run of the test for [the map's memory](map-clear-heap.md) (a model).
- **How it showed.** `clear()` of 2.5 million entries took about 100 s on a `256m` worker, in which no checkpoint completed.
- **Cause.** The call read and deleted each entry, and a task takes a snapshot only between calls.
- **Fix.** `clear()` of more than 256 entries only records the map in a further table. The key's next map takes a generation that is not recorded there, which is part of its entries' keys. Later calls and insertions each delete a few of the old entries.
- **Rejected.** Reusing the old entries' indexes needs no generation, but the order of `toMap()` would then depend on the progress of the deletion.
- **Test.** `ClearedMapsTest`.
- **Cost.** A map of a later generation has 4 more bytes in each key. An idle task reclaims nothing. Stored maps are the generation 0, and are read unchanged.
