# A restart confirms a misdated heartbeat

**Found by** an independent test of event time (a model).

**Symptom.** A heartbeat was dated 25 s ahead, and the job was stopped or its worker killed. When it continued after that time, all 20 punctual records behind the heartbeat were late.

**Cause.** The clock confirmed a jump if the reader knew of no unread record. A Kafka reader knows of none before its first fetch, without its broker, or behind an open transaction.

**Fix.** The confirmation needs an end offset that was requested once the jump was due, as idleness does.

**Test.** `SharedSourceJumpTest.confirmsNoJumpWhileItsSuccessorIsUnreachable`.

**Cost.** One request to the log for each such jump.
