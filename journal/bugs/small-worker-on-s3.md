# A small worker exceeds its memory, above all on S3

- **Found by** an earlier measurement (a model), in which a `192m` worker on S3 peaked at 225 MiB. Its workload is not known.
- **How it shows.** One worker wrote values to SeaweedFS, with exact output. Its peak resident memory, of which 28 MiB are mapped files that the workers of a machine share:

  | `--worker-memory` | `96m` | `128m` | `160m` | `192m` |
  | --- | --- | --- | --- | --- |
  | MiB in each run | 132; 112 with 3,000 values | 151 | 164 | 179, 184, 189 |

  With a directory as its store, a `96m` worker peaked at 107 and 112 MiB.
- **Cause.** `MemoryPlan` leaves half of a small budget to the JVM's code, threads and mapped files, which with the S3 client take about 90 MiB.
- **Open.** `MemoryGuard` halves the state's share, which frees 6 MiB at `96m`. With 90 MiB for the JVM, no division of `96m` leaves a heap. A refusal would stop workers that run correctly wherever the limit is not enforced.
- **Test.** `ResidentMemoryTest`, an expected failure.
