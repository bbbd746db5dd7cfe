# A sink that waited in a call looked healthy

- **Found by** independent tests of the interfaces and of recorded histories (models); the second case was `silent-postgres-looks-healthy`.
- **How it showed.** With a locked table or dropped packets, output stopped for a minute and `stall_cause` stayed null.
- **Cause.** `ShardPublisher` reported only calls that had failed, and the first failure was the socket timeout.
- **Fix.** A call of any sink that has lasted 5 s is reported with its duration.
- **Rejected.** A shorter socket timeout would cancel slow statements that make progress.
- **Test.** `BlockedSinkTest`.
- **Cost.** A slow publication that takes more than 5 s is shown as a stall while it lasts.
