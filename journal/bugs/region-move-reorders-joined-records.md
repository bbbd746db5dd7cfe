# Moving a sink to another region reordered a key's records

- **Found by** independent tests of the core and of the operator's tools (models); the second script is `moved-sink-reorders-key`.
- **Symptom.** One key of one partition reached a `reduce` as 1, 4, 5, 2, 3 after an update that removed its region.
- **Cause.** The target region kept its own copy of a shared temporal join, and took the reorder buffer behind it from another region. The stamps of two regions are not comparable, and a record without one leaves first.
- **Fix.** After a transfer, joins and reorder buffers stamp the records that no stateful operator has emitted with their offsets, in a round between the old ones and the new ones (`RestoredStamps`). All other records derive from earlier ones.
  If a partition also reaches an operator on a second path, the join comes from that operator's region instead. Only if two regions have such operators, and records wait, is the update refused: the two orders can then form a cycle.
  The plan lists which vertices receive stamps (`Retention`).
- **Rejected.** A refusal whenever stamped records wait: on a live stream some always do. A refusal for all merged paths: `ReleaseUpgradeTest` makes such a move.
- **Test.** `RetainedRecordsUpdateTest.keepsTheOrderOfWaitingRecordsWhenSinksMove` and `combinesTheStampsOfMergedPathsOnlyWhileNoRecordWaits`
- **Cost.** A region with an assembled base always loads its state from the store.
