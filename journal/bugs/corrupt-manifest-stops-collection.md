# A corrupt manifest stopped the garbage collection

- **Found by** an independent reading of the state code (a model).
- **How it showed.** In the simulator, each collection failed with a warning and deleted nothing. Until the task's next flush, every checkpoint referred to the damaged manifest, so none could be restored on another worker.
- **Cause.** A task writes its manifest only when it changes, and the collector was its only reader.
- **Fix.** A collector that reads a corrupt, truncated or missing object tells all workers of its attempt, once for each object. Their tasks put a new copy of the manifest in memory into the next checkpoint.
- **Rejected.** Failing the job would discard the only intact copy.
- **Test.** `ManifestDamageTest`.
- **Cost.** One more message type, and one write of all manifests for each damaged object. See also [the deltas in that object](manifest-repair-keeps-damaged-deltas.md) and [a pinned savepoint with it](damaged-savepoint-stops-collection.md).
