# An update that kept every key was refused after a change of a map or filter

- **Found by** independent testing of [the comparison on real records](key-samples-miss-or-harm.md#real-records).
- **Symptom.** An update moved a `toLowerCase` from a map into the key function. Another removed a filter, and gave the records that it had dropped a key of their own. Both were refused as another key function, and release 0.4.0 ran both exactly.
- **Cause.** The former key function took the records of the new maps and filters, which it had never received.
- **Fix.** A sample also has its source record. If its keys differ, the former maps and filters take that record, and it counts only if they lead to another key too.
- **Test.** `FunctionUpdateTest.acceptsEachStepThatMovesBetweenAMapAndTheKeyFunction` and `acceptsAnyKeyForARecordThatTheFormerFilterHasDropped`.
- **Cost.** The samples of one input take up to 2 MiB instead of 1, with their source records.
- **Limit.** Such an update still needs the option if the source's type has no codec or has lost a component, or if the former path had a flat-map.
