# Rejects before the first log time vanish in windows

**Found by** an independent test of the operators (a model).

**Symptom.** Malformed rows before a partition's second valid row were missing from windows, or fell into one that starts at `Long.MIN_VALUE`.

**Cause.** A reject took the partition's log time as its timestamp, which was still the placeholder for "unknown".

**Fix.** A record without a time takes that of the undecided jump before it, if that is plausible. Before any, it takes the log's own timestamp, from 0 to the job's submission.

**Test.** `CorrectInputTest.putsRejectsBeforeTheFirstLogTimeIntoAWindow`.

**Cost.** None.
