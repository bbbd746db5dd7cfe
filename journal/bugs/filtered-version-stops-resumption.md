# A version that the job has filtered stops it at an unrelated gap

- **Found by** independent testing of 60ab15aa.
- **Symptom.** The job had read and filtered the last record of one key. During a later stop, compaction removed an unread record of another key, and the resumed job failed, although 0.4.0 continues exactly.
- **Cause.** The join failed for any last version that the log lacked.
- **Fix.** It stores those versions in `LostVersions`, and fails only a lookup of one. A later version of the key ends that for the later lookups.
- **Test.** `MissingVersionsTest.joinsTheOtherKeysAfterTheLastRecordOfOneWasFiltered`, and `publishesNoRowWithALostVersionLongAfterItsGap`.
- **Cost.** Each checkpoint has up to 40 bytes for each such version, and each lookup probes a hash table while there is one.
- **Open.** A lookup of that key still stops, which is an expected failure. In a second history, the filtered record has another key, and the gap has an update and an expired tombstone of this one. The join's versions and the retained offsets are equal in both, and there the job must stop.
  Only the Kafka key of the lost version tells them apart. No stored version has it, so adding it would change the format of the state and of the frames. That was not tried. The joins would also need the Kafka key of each retained record, at 8 bytes beside the 3 of its offset, so tables of a quarter of the size would [stop instead](large-table-stops-after-gap.md). Versions that 0.4.0 has stored would still lack the key.
