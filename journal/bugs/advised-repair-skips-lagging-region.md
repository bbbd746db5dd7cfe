# An advised `set-position` made a lagging region skip records

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** Kafka lost the last 10 of 3,010 records. The region that had read them failed and advised offset 3000. That repair also moved a region with a backlog there, whose sink then lacked about 1,800 intact records.
- **Cause.** The advice came from one copy of the source, and every repair moved all copies.
- **Fix.** `set-position` accepts `--operator REGION/ID`, and the error of a shared source advises that form. The other copies keep their position and log identity, so each fails by itself if its own position is invalid. They still raise their offset base, which an update between regions needs. The stored layout is unchanged.
- **Rejected.** A repair that only moves back would repeat records in a region that has read past the offset in the new log.
- **Test.** `SharedSourceRepairTest`.
- **Cost.** If a log is invalid for several regions, following the errors takes one repair for each.
