# A renamed column made a job with a temporal join fail

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** A job was stopped, a column was renamed, and the job resumed with a new JAR. Every attempt failed once the join released its records.
- **Cause.** Missing fields were checked only for a base with channel state or unpublished output. A reorder buffer also holds encoded rows.
- **Fix.** `SinkBuffers` applies the same check if the buffer of a shard has records. Weir cannot know a column's new name, so it refuses the update.
- **Test.** `SinkBuffersUpdateTest.refusesAMissingFieldOnlyWhileRowsAreHeld`.
- **Cost.** Such an update reads the checkpoint's index, which was not measured. A job whose join is never empty must add the new column and be updated. The old column [must remain](dropped-column-fails-held-rows.md) until the join has released all records from before the update and their rows are published.
