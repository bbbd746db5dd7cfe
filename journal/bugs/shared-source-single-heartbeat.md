# One heartbeat does not advance a source that regions share

- **Found by** `AuditTest`, after the fix of [misdated heartbeats](early-misdated-record.md).
- **How it showed.** The audit ended each partition with one heartbeat, dated a minute ahead. The last windows never closed. In 0.2.0 they did.
- **Cause.** Such a heartbeat is a jump, since it may be misdated. Another source confirms it by the wall clock. The copies of a shared source read at different times,
  so a clock would let one of them reject a later record that the other accepts. They used none, and trusted their first 4 advances instead.
- **Fix.** The copies share one clock, through the store (`JumpDecisionLog`). While a jump depends on the clock, a copy reads its partition only as far as a stored decision reaches.
  A decision either confirms the jump at the end of the log, or lets all copies read a range of offsets without a confirmation. It is named after the end of its predecessor, so the first writer decides.
  A savepoint has a copy of the decisions, since its regions may be at unequal offsets. A cut also compares each partition's log time, since one copy may apply a decision before another.
  A new reader repeats the requests that its predecessor failed on closing. With Kafka, they had failed the attempt.
- **Other attempts.** Four heartbeats in the audit only hid the bug, and are undone. A first version acknowledged held records before the job had processed them, which the audit refused. They now wait for their release. On paper: a two-phase commit through the leader makes a region's windows wait for a failing region,
  and one object for each successor costs up to 1,000 sequential writes for one jump.
- **Test.** `SharedSourceJumpTest`, which includes seeded input with pauses, restarts and moved sinks; `JumpDecisionLogTest`; `AuditTest` with its one heartbeat.
- **Cost.** Such a jump takes a small write to the store, and each partition's first record is one. If a successor arrives before the decision, the task opens a new reader.
  That partition waits while the store is down, also in a region with a checkpoint log. Its windows wait for the completion of a file's incomplete last line.
