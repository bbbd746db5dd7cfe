# A store from a backup skipped output

**Found by** an independent test of the operator's tools or of the core (a model).

**Symptom.** A job continued from an older store while its destination was down, and restarted. Four of its new rows never appeared.

**Cause.** The job staged new output under sequences that the destination held for other output. After a rollback, every restored chunk counted as possibly published, so the destination's progress passed the check.

**Fix.** `PublicationLimit` stores in each checkpoint the last chunk that may have been published before a writer has passed the check. A writer that passes records that in the store before it publishes. Progress beyond the limit is a conflict.

**Test.** `SinkProgressSimulationTest.skipsNoChunkThatWasStagedBeforeTheProgressCheck`, and `continuesAfterItsOwnOutputBeyondAStoredLimit` against false conflicts.

**Cost.** A new checkpoint section. A shard that stages output before its first claim writes one empty object, and a later attempt lists it.
