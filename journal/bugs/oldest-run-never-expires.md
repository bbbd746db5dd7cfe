# Expired values could stay in the store forever

- **Found by** a review of the state code (a model).
- **How it showed.** No result changed, but the files of a namespace without further writes stayed.
- **Cause.** A run that was written above an older one has no mean expiry time. Once the older one had expired whole, nothing selected it for a compaction.
- **Fix.** An oldest run of an expiring table without that time is compacted, which measures it.
- **Test.** `StateHeapTest.reclaimsAnOldestRunWithoutAMeanExpiryTime`.
- **Cost.** One more compaction of such a run.
