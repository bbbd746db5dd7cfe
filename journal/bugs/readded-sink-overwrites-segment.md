# A file sink that was added again overwrote visible rows

- **Found by** an independent test of the connectors (a model).
- **How it showed.** After a half-written chunk, a removal with `--allow-dropped-output` and an addition, 118 rows were overwritten and a torn line was in the middle of the segment.
- **Cause.** The added sink continued at the removed sink's stored length, although it would never receive the chunk that was half written there.
- **Fix.** A writer that cannot hold the next chunk of the stored progress starts a new segment. The old segment keeps its incomplete last line, since files are never truncated.
- **Rejected.** Comparing bytes alone: the removed sink's writer may only be paused, and a dropped row may equal a new one.
- **Test.** `SegmentRecoveryTest.startsASegmentForASinkThatIsAddedAgain`.
- **Cost.** One more segment.
