# A version that the job has filtered stops it at an unrelated gap

- **Found by** independent testing of 60ab15aa.
- **Symptom.** The job had read and filtered the last record of one key. During a later stop, compaction removed an unread record of another key, and the resumed job failed, although 0.4.0 continues exactly.
- **Cause.** `MissingVersions.lacksVersion` fails for any last version that the log lacks, also if its replacement precedes the gap.
- **Open.** No fix has been tried. `--allow-partial-results=JOIN:versions` continues the job.
- **Test.** None.
