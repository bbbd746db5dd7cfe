# A start with a declared skew on several long logs times out

- **Found by** independent testing of [the check of a declared skew](declared-skew-cuts-window.md). **Open.**
- **Symptom.** Four sources start at `latest` of 16 million compressed JSON records, each with `weir.max-skew-ms`. The submission fails after 60 s with a timeout of planning, in 2 of 2 runs on a shared machine. With one source it took 20.5 s. Release 0.4.0 took under 2 s for either.
- **Cause.** For each source in turn, `StartPlanner` decodes the oldest 128 MiB without a time limit, discards the result, and decodes the newest records for up to 10 s.
- **Options.** None has been tried. With a declaration, the backward scan alone would do, under one deadline for all sources.
- **Repair.** `--allow-partial-results=SOURCE:start` omits both scans, and publishes incomplete windows too.
- **Test.** None.
