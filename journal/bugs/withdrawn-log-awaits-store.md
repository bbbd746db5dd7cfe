# A region waits for a store that fails while its log is unreachable

- **Found by** a review of the fix for [unverified objects](unverified-object-stops-logged-region.md).
- **Symptom.** The topic returns, and the region commits nothing until the store does too. The output is exact.
- **Cause.** A worker that cannot reach its log withdraws its binding in the store, so that a recovery can do without the log. It appends again only under a new binding, which needs the store.
- **Why it cannot simply append.** Take a recovery that finds a withdrawal in the store, and the log unreachable. Either the worker died in that outage of the log, or it appended and published between two outages. The store is the same in both cases, so the recovery must always wait for the log, or lose commits.
- **Open.** These were compared by reasoning, and none was built.

  | option | finding |
  | --- | --- |
  | no withdrawal, or a late one | A worker that dies during an outage of Kafka is then not replaced until Kafka returns. That pair of faults is the likelier one. |
  | a new binding in the replicated log | The coordinators may lose their disks, so the leader records in the store first. After such a loss, the recovery would miss commits. |
- **Test.** `CheckpointLogSimulationTest.commitsThroughAnOutageThatBeginsWhileTheLogIsUnreachable`, an expected failure.
