# A start inside a long log trusts a declared skew that is too small

- **Found by** the project's own list of assumptions.
- **Symptom.** The skipped records exceed 128 MiB, and one is further ahead of its Kafka timestamp than `weir.max-skew-ms` says. Its window is published without it.
- **Cause.** No index has the times in the values, and the planner's scan ends at that size. Without the declaration, the start is refused.
- **Failed attempt.** [A scan of the last 1,000 offsets](../start-and-rewind.md#which-windows-are-incomplete) missed such a record. Any unread record can be the one, so only a scan of all is exact.
- **Not tried.** That scan in the source, while the windows wait. It would read the whole history that the start is meant to skip.
- **No bug.** A stateful function after such a start has only the records from there on, as the start declares.
- **Test.** An expected failure in `StartPositionTest`, of the time that the planner gets.
