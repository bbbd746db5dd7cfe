# The grid job ends one small worker after another

- **Found by** an independent test of the core (a model).
- **How it showed.** On 1,000 workers of `96m`, the alert region exhausted the heap of each worker that it moved to.
- **Cause.** Placement counted threads only. Heap dumps of a run on 100 workers showed 8 of 30 MB in the JVM and the libraries, and the rest in the minimum buffers of 16 alert tasks beside a source of the main region. The worker's own collections then counted as starvation, so the region moved every 5 s.
- **Fix.** A small region spreads until each task has 4 MiB of the heap above 16 MiB. Where the heap is the limit, it avoids the workers with another copy of its source. The delay between moves for starvation doubles, up to 160 s.
- **Test.** `RegionPlacementTest`.
- **Cost.** On small workers, the region spans more processes, and so has more remote channels.
