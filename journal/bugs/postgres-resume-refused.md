# A stopped upsert job could not resume after its key column was altered

- **Found by** an independent test of the connectors (a model).
- **How it showed.** A key was too long for `varchar(8)`. After `job stop` and a change to `text`, `job resume` was refused as an incompatible update. A failing upsert job of 0.1.0 with a `uuid` key refused every update likewise.
- **Cause.** Planning asks the catalog whether the sink may use all shards, and the routing cannot change while records are in channels or unpublished.
- **Fix.** Such an update keeps the stored first-shard routing, which always keeps the order. A job of 0.1.0 keeps its routing and its plan's format, so that the leader changes the routing once the job runs. Any other change to the first shard is still refused, and the message now names the sink and the cause.
- **Rejected.** Moving to the first shard with unpublished rows lets new rows overtake them.
- **Test.** `SinkProgressSimulationTest.keepsTheFirstShardForUnpublishedOutput` and `updatesAFailingUpsertJobWithinFormatVersion1`; `RegionChangeTest`.
- **Cost.** The sink uses one shard until its next update.
