# A killed process's late write made nodes ignore its successor

- **Found by** an independent test of the core (a model).
- **Symptom.** A coordinator was killed while its first write to the store was in flight, and the write landed after its restart. A coordinator that started later ignored it, so the two elected no leader.
- **Cause.** All processes of a node wrote their incarnation to one object, each only once.
- **Fix.** Each process writes an object of its own, and deletes those that it listed before that write. A late write or deletion cannot affect a successor.
- **Test.** `SameStoreNetworkTest.admitsAProcessAfterALateWriteOfItsPredecessor`.
- **Cost.** One listing and one deletion at each start. Only running processes read these objects, so their new names need no migration.
