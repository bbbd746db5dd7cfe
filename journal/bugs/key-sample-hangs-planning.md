# A generated record makes a key function loop or overflow its stack

- **Found by** independent testing of [the ascending samples](key-samples-miss-or-harm.md).
- **Symptom.** A job whose key was the next power of two of a size could not be submitted: its planning timed out after 60 s. A key function that recursed by a number failed with a `StackOverflowError`. So did one that threw any other `Error` for a code that its input never has. All ran in release 0.4.0.
- **Cause.** The samples exceeded 2^30, whose next power overflows an `int`. The errors were not among the failures that only omit a sample.
- **Fix.** The numbers stay below 2^28, and any throwable except an `OutOfMemoryError` omits the sample.
- **Test.** `FunctionUpdateTest.passesNoNumberWhoseNextPowerOverflows`, `acceptsAKeyFunctionThatRecursesByANumber` and `acceptsAKeyFunctionThatThrowsForTheSamples`.
- **Cost.** Functions that differ only from 2^28 on are not told apart.
- **Open.** Another function that never returns for a sample still makes the planning time out, such as a loop that multiplies an `int` by 256. That is the expected failure `plansAKeyFunctionThatNeverReturnsForASample`.
- **Not tried.** The JVM cannot stop a thread, so a timeout of the call would leave a busy one behind in each accepted submission and update. A process of its own would add the start of a JVM to each.
