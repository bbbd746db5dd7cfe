# An update's option applies to later operations

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** Long after an update with `--allow-unequal-offsets`, `reset-time` took effect without a cut. The slower region then read the misdated record, and lost the 100 correct ones after it.
  In the simulator, a bounded job also finished with unequal ends that arose after the option, and the automatic resumption of a job that was suspected of crashes kept `weir.repartition-sinks`.
- **Cause.** Such options are job parameters, which only the next update removes. The leader read them from the stored job for other decisions.
- **Fix.** `reset-time` always needs equal offsets. An update accepts only the unequal ends that exist at its start, and stores their digest as `weir.accepted-ends`. An automatic resumption does not repartition.
  The options for dropped state, dropped output and partial results stay in it: it keeps the code, and may start from the checkpoint before the update. `--allow-repeated-output` is read only at the savepoint's checkpoint.
- **Rejected.** A full cut for `reset-time` needs equal log times. Copies have none if only one has skipped the misdated record, and the option was then the only way to the repair. It now accepts different times after 5 s at equal offsets.
  Not storing the options would fail the tasks that check them as they restore their state.
- **Test.** `RegionHaltTest.resetsATimeOnlyAtEqualOffsetsAfterAnUpdateWithUnequalOffsets`, `resetsATimeThatOnlyOneCopyHasReached` and `acceptsNoUnequalEndsThatAriseAfterTheOption`; `CrashPolicyTest.resumesASuspectWithoutRepartitioningItsSinks`
- **Cost.** A failing region must be corrected before a `reset-time` of its shared source.
