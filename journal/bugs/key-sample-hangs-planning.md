# A generated record makes a key function loop or overflow its stack

- **Found by** independent testing of [the ascending samples](key-samples-miss-or-harm.md).
- **Symptom.** A job whose key was the next power of two of a size could not be submitted: its planning timed out after 60 s. A key function that recursed by a number failed with a `StackOverflowError`. Both ran in release 0.4.0.
- **Cause.** The samples exceeded 2^30, whose next power overflows an `int`. The error was not among the failures that only omit a sample.
- **Fix.** The numbers stay below 2^28, and a stack overflow omits the sample.
- **Test.** `FunctionUpdateTest.passesNoNumberWhoseNextPowerOverflows` and `acceptsAKeyFunctionThatRecursesByANumber`.
- **Cost.** Functions that differ only from 2^28 on are not told apart.
- **Limit.** Another function that never returns for a sample still makes the planning time out. A timeout of the call would leave a busy thread behind in each planning.
