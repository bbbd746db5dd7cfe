# A run of misdated records makes the correct ones late

- **Found by** the project's own list of assumptions.
- **Symptom.** Five consecutive records over 8 s are dated a year ahead, and all later ones are `LATE` until `reset-time`. An idle timeout does the same if the clocks of all workers are ahead.
- **Cause.** Such a run [confirms a jump](../one-jump-threshold.md).
- **No fix is possible from the log.** Up to its last record, the run equals the input after a real pause of a year, whose windows must close. They are published before the next record exists, and a higher threshold only takes a longer run.
  The wall clock cannot decide, since a replay must give the same result. Clocks that are all ahead equal a real silence in the same way.
- **Test.** An expected failure in `AmbiguousTimeTest`.
