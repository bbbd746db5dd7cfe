# An election resets the output delay of a blocked sink

- **Found by:** independent testing of 73dafea8.
- **Symptom:** one of a region's two sinks could not publish. After the leader was killed, a delay of 37 s was shown as 11 s. The job stayed marked as stalled, so the alert rule still fired.
- **Cause:** each attempt dates restored commits from its own start, the other sink keeps publishing, and the new leader counts the stall from its election.
- **Open.** No fix was tried, and no test shows it. The delay could be unknown while a sink holds output that precedes both the attempt and the leader.
