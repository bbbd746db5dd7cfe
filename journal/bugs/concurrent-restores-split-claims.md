# Two restores at once can each hold some shards

- **Found by** `SinkMatchingPropertyTest`, in 2 of 100 seeds.
- **Symptom.** Two clusters restored one savepoint within 200 ms, and both jobs stopped. The output was a correct prefix.
- **Cause.** The earlier job had passed its barrier, and published in one shard between the later job's claims of the others. The later job is refused in that shard and publishes nothing. The earlier one is displaced in the others.
- **Not changed.** Claims of several shards are not atomic. The earlier job could take its shards back unasked only if it knew that the later one can never pass its barrier. Otherwise each could publish in some shards, and neither would have an exact way on.
  It names `take-over-sink`, which checks all shards first.
- **Test.** `publishesExactOutputAfterTwoConcurrentRestores` had required that one job always continues by itself. If none does, it now requires exactly these two refusals, and the exact output after that repair. It passed 600 seeds.
  `continuesOneOfTwoConcurrentRestores` keeps the former requirement as an expected failure. That failed in 5 of 300 seeds at c5f77139, and in 11 at ab6804d2.
