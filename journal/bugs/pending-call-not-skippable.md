# `skip-record` refused a record that was pending in `mapAsync`

- **Found by** independent testing of c5f77139.
- **Symptom.** A service refused one record for good, and the status named it. The repair was refused, because the checkpoint "already contains the record".
- **Cause.** The repair knew only the source's position and its held records.
- **Fix.** Each `mapAsync` drops the restored pending input of that position, [if it is the record itself](skip-record-drops-other-inputs.md). The source accepts the repair if the checkpoint has one, also in a finished partition. Branches that have processed the record keep it, and a region without such an input still refuses the repair.
- **Test.** `AsyncMapSimulationTest.dropsOnlyThePendingInputThatARepairSkips`.
- **Cost.** For a record before its position, the source reads the checkpoint objects of the process functions and the pending inputs. In an attempt with a `skip-record`, the tasks of a `mapAsync` restore from the store.
