# A late marker exhausts the heap

- **Found by** independent testing of c5f77139.
- **Symptom.** A call that blocked for 10 s on the versions of a broadcast join, during a backlog, ended both workers of `512m`. So did a pause of another worker for 2.8 s, with `256m`.
- **Cause.** After its alignment has timed out, a task records each remaining channel until its marker arrives. `InputChannel.recordedFrames` neither spills nor counts against the credit.
- **Open.** No fix has been tried.
- **Test.** `HeapLimitTest`, an expected failure.
