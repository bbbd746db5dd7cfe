# A start inside a long log trusts a declared skew that is too small

- **Found by** the project's own list of assumptions.
- **Symptom.** The skipped records exceed 128 MiB, or one fails the decoder, and one is further ahead of its Kafka timestamp than `weir.max-skew-ms` says. Its window is published without it.
- **Cause.** No index has the times in the values. The planner's scan began at the oldest record, and its result was discarded unless it was complete.
- **Partial fix.** After an incomplete scan, `Source.fetchMaxRecentTime` reads backward from the start, for 128 MiB or 10 s, and omits the records without a valid time. A record matters only if its true skew reaches past the start, so a skew that is slightly too small shows there.
- **Still open.** A record before those that is dated after all of them. Any unread record can be that one, so only a scan of all is exact: one of [the last 1,000 offsets](../start-and-rewind.md#which-windows-are-incomplete) failed likewise. That scan, in the planner or in the source, would delay the first window by the whole history that the start is meant to skip. A refusal would stop the jobs whose declaration is right.
- **No bug.** A stateful function after such a start has only the records from there on, as the start declares.
- **Test.** `DeclaredSkewTest`; in `StartPositionTest`, `findsTheLargestRecentTimeAtAnyOffsetAmongInvalidOnes` and an expected failure.
- **Cost.** Planning such a start takes up to 10 s longer for each source.
