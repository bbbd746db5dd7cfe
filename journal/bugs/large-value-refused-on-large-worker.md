# A state value that 0.4.0 wrote is refused

- **Found by** independent testing of [the limit of a value](growing-value-ends-worker.md).
- **Symptom.** A `1g` worker refused values above 40 MiB, and a `2g` worker those above 80 MiB. c5f77139 wrote a growing value up to 61 and 165 MiB.
- **Cause.** The limit of an eighth was measured on `512m`, where the JVM and the libraries take much of the heap.
- **Fix.** The limit is a fifth of the heap above 48 MiB, and at least an eighth: 22, 54, 118 and 245 MiB for `512m` to `4g`. On each of those, a growing `byte[]` failed the job and ended no worker.
- **Not built.** A quarter of the heap above 80 MiB: a `2g` worker ended near 135 MiB, below that limit.
- **Test.** `GrowingValueTest`.
- **What remains.** Values from 54 to 61 MiB on `1g`, and from 118 to 165 MiB on `2g`, are refused although 0.4.0 could write them in some runs. A type whose objects are much larger than their encoding can end the worker below the limit.
