# A short early jump is trusted without a successor

**Found by** a review of the journal's limits (a model).

**Symptom.** A heartbeat, or a record within a partition's first 16 advances, is dated up to 5 minutes ahead of its successors, but not of the wall clock. If it is last in its log when it is read, those successors are rejected as late. A source that regions share trusts any such jump among its first 4 advances.

**Cause.** The same log can be complete, and then that record must close its windows.

**Status.** Open. No rule can tell the two apart; `bug-early-misdated-record.md` has the attempts.

**Test.** `HeldVersionsTest.acceptsTheSuccessorOfAMisdatedRecordThatEndedTheLog` and `SharedSourceJumpTest.refutesAnEarlyJumpOfASharedSource`, both expected to fail.
