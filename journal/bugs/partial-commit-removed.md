# Retention hid a partial commit

**Found by** an independent test of the Kafka connector (a model). It was a limit in the manual.

**Symptom.** A transaction committed in the progress topic and aborted in the output topic, its worker died, and its records were removed. The job ran on without 100 of 300 records.

**Cause.** `ShardRecovery` followed the progress record if no partition contradicted it, also if none could.

**Fix.** The sink stops and names `reset-sink`, which publishes those chunks again. Nothing else is possible: the log and the progress are the same whether a consumer has read the records or not.
The opposite case, an aborted progress record and removed output, stops too, since following it could repeat records.

To spare other jobs, `ShardClaim.isPublicationUnconfirmed` limits this to committed chunks whose publication nobody has confirmed. A stop confirms it in the coordinator's record, and a running job in its next checkpoint.
Records that never arrived differ from removed ones by the marker that each registered partition gets.

**Test.** `PartialCommitTest.stopsIfRetentionHasRemovedAllOutcomesOfAnUnconfirmedPublication`, and `ProgressCheckTest.reportsTheCommittedChunksWithoutAConfirmation`.

**Cost.** A job that crashes during a publication, and stays down for longer than the output's retention, needs a repair.
