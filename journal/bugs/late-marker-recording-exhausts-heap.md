# A late marker exhausts the heap

- **Found by** independent testing of c5f77139.
- **Symptom.** A call that blocked for 10 s on the versions of a broadcast join, during a backlog, ended both workers of `512m`. So did a pause of another worker for 2.8 s, with `256m`.
- **Cause.** After its alignment has timed out, a task records each remaining channel until its marker arrives. `InputChannel.recordedFrames` neither spilled nor counted against the credit.
- **Fix.** `RecordingBudget` spills the recorded frames beyond the memory of the task's channels. At 64 MiB, or once the spilled frames' own objects fill that memory again, the recording channels pause. A marker needs no credit, so the pause cannot delay it.
- **Rejected.** A pause without spilling would block healthy edges whenever a trigger is a little late. Spilling without a pause would fill the disk behind a call that never returns.
- **Test.** `LateMarkerTest` and `HeapLimitTest.survivesALateMarkerOnABusyChannel`.
- **Cost.** A producer blocks until its marker once its consumer has recorded that much. Without a recording, each frame has one more test of a field.
