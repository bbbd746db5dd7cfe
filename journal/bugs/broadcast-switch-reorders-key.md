# A switch to a broadcast join reordered a key's records

- **Found by** an independent test of the core (a model).
- **Symptom.** Reading 100, dated 1 minute ahead, waited in a `joinTemporal`. After a switch to `joinBroadcast`, it was published after readings 101 to 199 of its key and partition.
- **Cause.** Those had passed the join, and waited in the sink's reorder buffer. The new plan has no such buffer, so the sink released them at once.
- **Fix.** The coordinator reads the checkpoint's index, and refuses the update or restore if a buffer that the switch removes holds records (`BroadcastSwitch`). The job continues, and the switch succeeds once the versions have passed that record.
- **Rejected.** Keeping the buffer: behind a broadcast join, records reach a sink without offsets or frontiers, so it could not tell where its own belong.
- **Cost.** Such a switch reads checkpoint indexes from the store while the job is halted.
- **Test.** `BroadcastSwitchTest`
