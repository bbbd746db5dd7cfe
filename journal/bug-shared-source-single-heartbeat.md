# One heartbeat does not advance a source that regions share

- **Found by** `AuditTest`, after the fix of [misdated heartbeats](bug-early-misdated-record.md).
- **How it showed.** The audit ended each partition with one heartbeat, dated a minute ahead. The last windows never closed.
- **Cause.** Such a heartbeat is a jump, since it may be misdated. Another source confirms it by the wall clock. The copies of a shared source read at different times, so a clock would let one of them reject a later record that the other accepts.
- **Open.** The log alone cannot tell a closing heartbeat from a misdated one. Trusting it, as 0.2.0 did, loses the records after it; waiting only delays output, so the wait stays. A fix needs one durable decision for all copies, such as an object in the store for each jump without a successor.
- **Test.** An expected failure in `SharedSourceJumpTest`. The audit now ends with four heartbeats, which confirm each other. An independent review (a model) found its checker as strict as before, and its former input valid: this is a regression.
