# An update after a rewind ended a window's output

**Found by** independent testing of c5f77139.

**Symptom.** An update inserted sessions before a window of a job that had once been rewound. That window published nothing again, without an error.

**Cause.** A withheld session has no bound, so every window behind it counted as incomplete. A start refuses that graph, but an update did not.

**Fix.** At run time the bound passes a session unchanged. Only an update can have put it there, and its option accepts the records that the session lacks.

**Test.** `IncompleteWindowsTest`.

**Cost.** None.
