# A caught exception repeats the results of a broadcast join

- **Found by** independent testing of c5f77139.
- **Symptom.** A `flatMap` had `try { emit(parse(text)) } catch (RuntimeException e) { emit(DEAD_LETTERS, ...) }`, and the function of a broadcast join behind it threw once. 50 uploads were charged twice, another became a dead letter, and the job did not restart.
- **Cause.** Later operators of a task run inside `emit`. The join, the combiners and the edges collect records, and are in no defined state after an exception. Only its arrival at the task caused a rollback.
- **Fix.** `emit` keeps any failure that passes through it, with the record's position. The task throws it before its next step, and before a snapshot completes. A speculative call discards it, since the close repeats that call.
- **Rejected.** Making each operator resumable: the caught failure can belong to another record of its batch, so the function would still treat the wrong one.
- **Test.** `CaughtExceptionTest`, with four kinds of catching function and four of failing operator.
- **Cost.** A function can no longer catch the exception of a later `map`. `emit` has a handler, and no further instruction on its normal path.

## Between the failure and the next step

- **Found by** independent testing of that fix.
- **Symptom.** With `withSpeculation`, a job continued without the failed window's result. After a caught failure of a codec, the next task failed on a corrupt frame, and named a valid record.
- **Cause.** A speculative step discarded the failure of a real call in the same slice. An edge also kept sending its batch, which had part of the failed record.
- **Fix.** A speculative step first throws an earlier failure. An edge sends no batch while its task keeps one.
- **Test.** `SpeculationInterleavingTest.keepsTheCaughtFailureOfAnEarlierCall` and `KeptFailureTest`.
- **Cost.** One comparison for each batch, flush and speculative step.
