# New records overtook those that a sink held before an update

- **Found by** an independent test of updates under load (a model), once, and reproduced with random updates in the simulator.
- **Symptom.** An update removed a temporal join before a keyed sink. 47 records of one key and input partition were out of offset order.
- **Cause.** The sink no longer needed a reorder buffer, so new records bypassed it. The restored records left it only at the first snapshot, which usually, but not always, preceded the first new record.
- **Fix.** Such a sink accepts no input until the restored records have left.
- **Test.** `StampOrderTest.releasesRestoredRecordsBeforeABareRecord`. `UpdatedPathOrderTest` combines random updates and kills. Its first form showed the bug in 1 of 150 seeds. The original run had no script, and was not repeated.
- **Cost.** Not measured. It affects only the first start after such an update.
