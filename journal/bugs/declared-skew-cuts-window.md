# A start inside a long log trusts a declared skew that is too small

- **Found by** the project's own list of assumptions. **Partly fixed.**
- **Symptom.** A skipped record is further ahead of its Kafka timestamp than `weir.max-skew-ms` says. Its window is published without it.
- **Cause.** No index has the times in the values.
- **Fix.** The planner reads the skipped records for up to 5 s, newest first, since a skew that is slightly too small shows there. It withholds the windows of those that exceed the declaration. A first version of that harmed jobs whose declaration is right: [planning timed out](declared-skew-times-out-planning.md), and [one misdated record withheld complete windows](misdated-skipped-record-withholds-windows.md).
- **Open.** Any unread record can be the one, so only a scan of all is exact: one of [the last 1,000 offsets](../start-and-rewind.md#which-windows-are-incomplete) failed likewise. That scan, in the planner or in the source, would delay the first window by the whole history that the start is meant to skip. A refusal would stop the jobs whose declaration is right.
- **No bug.** A stateful function after such a start has only the records from there on, as the start declares.
- **Test.** `StartPositionTest.scansEachSkippedTimeOnceAmongRecordsThatFailTheDecoder`, and an expected failure in that class.
