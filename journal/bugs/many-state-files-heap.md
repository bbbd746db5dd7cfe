# Many state files exhaust the heap of a worker or the leader

- **Found by** an independent test of the state and the stores (a model), and a benchmark with 806,400 files.
- **How it showed.** With 163,700 files, the first garbage collection ended a `96m` root worker, and then its successor.
- **Cause.** A collection held every referenced name. A savepoint's copy, a restore and a cancellation held whole listings in the leader.
- **Fix.** `ObjectNameSet` keeps a 64-bit hash of each name, and all four scan the store instead of listing it. A collision can only spare or copy a needless object. `CheckpointCopy` first finds every required object, then copies, and fails if one has disappeared in between.
  A transfer of operators between regions derives each copy's name from a digest of its source, so it keeps neither names nor manifests.
- **Rejected.** A Bloom filter has a fixed size, but would leave files of a cancelled job for good.
- **Test.** `ManyStateFilesTest` runs 1.3 million generated files in a heap of 64 MiB. `NamePrefixesTest`.
- **Cost.** A copy lists its objects nine times instead of once, since each of its eight threads scans for its share. A linked restore still lists the state files once. A transfer reads each manifest three times.
