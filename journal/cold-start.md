# A cold worker

**Problem.** A cold replay took 1.6 times the CPU time of a warm one. A first close has almost no output for 0.6 s, and lasts 1.3 s longer than a later one.

A replay of 12 million readings into 5 million windows, on one worker, in samples of 4.4 ms:

| term | cold | warm |
| --- | --- | --- |
| C2 | 1,867 | 532 |
| C1 | 483 | 43 |
| interpreter, without its callees | 574 | 68 |
| profiled code, without inlined methods | 849 | 341 |
| matching the patterns of `CompileCommand` | 230 | 26 |
| class loading | 82 | 0 |
| all | 9,544 | 5,322 |

So the compilers are the largest part, and class loading is 2% of the difference.

## Options

CPU seconds of that replay on a busy machine. Except in the first row, both builds ran at the same time on the same four cores, once. Output was counted and not compared.

| option | cold, without and with | warm | verdict |
| --- | --- | --- | --- |
| JDK 25's ahead-of-time cache with method profiles, trained on this very replay | 39.8, 36.9 and 54.8, 37.9 | 23.9, 22.6 and 23.1, 21.7 | No gain, so no training at build time. The cache holds no compiled code, and no profile of a job's classes or generated codecs. |
| `Bytes` uses `Unsafe` behind the same bounds check, instead of a `VarHandle` | 46.5 and 44.6 | 28.0 and 27.8 | Kept. |
| no inlining of ten more state and batch methods | 53.2 and 51.9 | 30.2 and 30.2 | Kept. Four forwarding methods each compiled `Namespace.mergeValue` again. |
| no unrolling, vectorization, partial peeling or unswitching of loops | 46.9 and 43.6 | 24.3 and 23.9 | Not kept: no gain in six Nexmark queries or in a first close, and users' loops would pay. |
| `InlineSmallCode=2500` instead of 6000 | 35.7 and 36.4 | 24.7 and 24.5 | Not kept. |
| only C1 for Kafka's client, transactions and checkpoints | live, three periods of 20 s: 20.5, 29.3, 27.6 and 21.7, 29.3, 25.0 | | Not kept: 2% in all. |

## What remains

Firing in profiled code is about ten times slower than in optimized code, and takes cores from the compilers that it waits for.
Only a trial close before the first real one would avoid that, and it would have to call the user's functions.
