# A generated record makes a key function loop or overflow its stack

- **Found by** independent testing of [the ascending samples](key-samples-miss-or-harm.md).
- **Symptom.** A job whose key was the next power of two of a size could not be submitted: its planning timed out after 60 s. A key function that recursed by a number failed with a `StackOverflowError`. So did one that threw any other `Error` for a code that its input never has. All ran in release 0.4.0.
- **Cause.** The samples exceeded 2^30, whose next power overflows an `int`. The errors were not among the failures that only omit a sample.
- **Fix.** The numbers stay below 2^28, and any throwable except an `OutOfMemoryError` omits the sample.
- **Test.** `FunctionUpdateTest.passesNoNumberWhoseNextPowerOverflows`, `acceptsAKeyFunctionThatRecursesByANumber` and `acceptsAKeyFunctionThatThrowsForTheSamples`.
- **Cost.** Functions that differ only from 2^28 on are not told apart.

## A call that never returns

- **Symptom.** A loop that multiplies an `int` by 256 still overflowed, and the planning timed out.
- **Fix.** `SampleCalls` runs the samples in a thread of their own. A call of more than 10 s ends them, and the earlier ones still count. The plan records that, so that no update repeats the call.
- **Test.** `FunctionUpdateTest.plansAKeyFunctionThatNeverReturnsForASample`.
- **Cost.** A thread for each key function in each planning. A function whose call once takes 10 s for another reason is compared on fewer samples from then on, and on no record at all if that was its first sample.
- **Open.** The JVM cannot stop a thread, so a call that ignores the interrupt keeps one until the worker ends. That is the expected failure `endsTheThreadOfACallThatIgnoresItsTimeout`.
- **Rejected.** Real records alone: a savepoint, and an input behind a flat-map or a keyed operator, would have no comparison. A check in each loop of the JAR would slow the running job, and a process of its own would add the start of a JVM to each submission.
