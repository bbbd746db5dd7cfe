# A start with a declared skew on several long logs times out

- **Found by** independent testing of [the check of a declared skew](declared-skew-cuts-window.md). **Open.**
- **Symptom.** Four sources start at `latest` of 16 million compressed JSON records, each with `weir.max-skew-ms`. The submission fails after 60 s with a timeout of planning, in 2 of 2 runs on a shared machine. With one source it took 20.5 s. Release 0.4.0 took under 2 s for either.
- **Cause.** For each source in turn, `StartPlanner` decoded the oldest 128 MiB without a time limit, discarded the result, and decoded the newest records for up to 10 s.
- **Partial fix.** The scan of the newest records was undone. The first scan remains, so enough sources should still time out; the case was not timed again. One deadline for all sources has not been tried.
- **Repair.** `--allow-partial-results=SOURCE:start` omits the scan, and publishes incomplete windows too.
- **Test.** None.
