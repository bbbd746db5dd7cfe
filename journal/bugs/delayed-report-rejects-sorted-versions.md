# A delayed report makes correct versions rejects before a sorted function

**Found by** independent testing, which compared the results of 5,200 random logs with those of release 0.4.0.

**Symptom.** Two meters reported each quarter-hour, and one other record came two reports late. Two correct versions were `FUTURE` rejects, and their lookups got the version before. Release 0.4.0 rejected only the delayed record.

**Cause.** An interrupted jump was correct only in the later half between the log time and the confirmed time. The log time of a sparse partition lags by up to three reports, which lie in both halves.

**Fix.** Where the reporting interval is known, a jump is a report if it is at least three quarters of it ahead of the log time. Elsewhere the later half now includes the middle. The ascending jumps just before an accepted one are accepted too, since they make no further record late.

**Test.** `JumpThresholdPropertyTest.ignoresADelayedReportBeforeASortedFunction`.

**Cost.** A record that is misdated by one to four intervals is accepted if the log reaches it before four records refute it, and [those are late](misdated-record-before-sorted-operator.md).
