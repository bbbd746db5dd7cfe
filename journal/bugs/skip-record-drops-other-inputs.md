# `skip-record` dropped other pending inputs of `mapAsync`

- **Found by** independent testing of 57f90cc2. No release had it.
- **Symptom.** The repair for the position that the status named was `APPLIED`, and lost more than that record:
  - 4 readings that a process function had buffered, and emitted with the last one
  - 160 from the middle of a `flatMap`'s 1,000 results, whose rest was published
  - after a `set-position` into a replaced log, one record of each log
- **Cause.** Each `mapAsync` dropped all pending inputs with the partition and the log offset, which identify a record only directly behind its source.
- **Fix.** The task refuses the repair unless one path of `map`, `filter` and `mapAsync` leads to it from the source. The source refuses it for an input with an earlier offset base, and for several inputs of one operator, as after an update that has removed a `flatMap`.
- **Rejected.** Dropping only the oldest input of that position: the checkpoint can be older than the call that fails.
- **Test.** `AsyncMapSimulationTest.refusesToSkipAPendingInputThatNeedNotBeItsRecord` and `refusesToSkipAPendingInputFromBeforeAMoveBack`.
- **Cost.** Such a job needs an update, as in 0.4.0. After a move back, a `skip-record` of an unread record also reads the pending inputs, and is refused while one has its offset.
