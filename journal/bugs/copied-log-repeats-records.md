# A repair to the start of a copied log repeats its records

- **Found by** the project's own list of assumptions.
- **Symptom.** A log is replaced by a copy, and the job stops. After `set-position --offset earliest`, the records within the lateness enter the state and the output again.
- **Cause.** The repair declares that the records from that offset on are new.
- **No fix is possible from the log.** It equals a new log whose producer has sent equal records, which must count.
- **Failed attempt.** [A prototype](../own-time-or-reject.md#what-cannot-be-detected) rejected all records up to the former log time. It rejected new records of those times, and missed repeated ones with new timestamps.
- **Avoid it** with `accept-log` if the copy has the same offsets, or else with the offset of its first unread record.
- **Test.** An expected failure in `CopiedLogTest`.
