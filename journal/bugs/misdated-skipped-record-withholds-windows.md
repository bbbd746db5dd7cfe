# A misdated skipped record withholds complete windows despite a declared skew

- **Found by** independent testing of [the check of a declared skew](declared-skew-cuts-window.md). **Open.**
- **Symptom.** A job starts at `latest` with a `weir.max-skew-ms` of 1,000, and one skipped record has a time 12 hours ahead in its value. No window up to that time is published, although only that record's is incomplete. Release 0.4.0 trusted the declaration and published them. A skipped log of 400 small records shows it. One of 160 MB did too, until the scan of its newest records was undone.
- **Cause.** `StartPlanner` takes the later of the declared bound and the largest time that it reads, up to a day ahead of the clock. A plan has one bound for each source, so every earlier window is withheld too.
- **Options.** None has been tried. Omitting the times after the clock would publish a partial window for a skew that is slightly too small at `latest`. Withholding only the windows of such records needs a list of times in the plan.
- **Repair.** The start's message names the bound. `--allow-partial-results=SOURCE:start` publishes the windows that are still open, complete or not.
- **Test.** None.
