# A command waited six hours for a silent leader

- **Found by** an independent test of operations (a model).
- **Symptom.** The leader was paused during `job update`. The others elected a successor, and the command printed nothing.
- **Cause.** A change has a read timeout of six hours, since a savepoint can take that long, and the client checked nothing meanwhile.
- **Fix.** While it waits, the client looks for the leader once a second. It reports an unknown outcome once another coordinator leads, or after 15 s in which its own has not answered. A follower that forwards a request does the same. Only a request that is idempotent is sent again.
- **Test.** `ApiServerTest.stopsWaitingForAChangeOnceAnotherCoordinatorLeads`.
- **Cost.** One small request per second of waiting.
