# Records of 900 KB for a Kafka sink end a worker of `96m`

- **Found by** independent testing of 8388b42b.
- **Symptom.** Four closes of 40 random results of 900 KB ended a worker of `96m` with two window tasks and two shards, without any fault. Release 0.4.0 ended too. Workers of `128m` and `192m` passed.
- **Cause.** By reading, without a heap dump: a record counts as [large](../../docs/internals/memory.md#large-records) only above 1 MiB. Below that, the edge, the chunk builder and the Kafka writer each copy it several times without a reservation, and that heap has only 16 MiB for them.
- **Failed attempts.** With a reservation for each pack above 256 KiB, twelve shards still ended the worker in 2 of 2 runs. With 256 KiB as the size of a large record, two shards passed once, and twelve still failed.
- **Open.** The size of a large record would have to follow the heap, and a shard's writer would have to count its copies.
- **Test.** None. The same records before a file sink in `HeapLimitTest` ended no worker in 3 runs of 30 s.
