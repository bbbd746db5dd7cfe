# An early misdated record, or a misdated heartbeat, makes later records late

**Found by** an independent test of the operators (a model).

**Symptom.** A sixth record dated 4 minutes ahead made 235 records late, and a first record dated a day ahead before a temporal join all 600. A heartbeat dated up to 5 minutes ahead did the same, which the manual stated as a limit.

**Cause.** Heartbeats, a partition's first 16 advances and the first record before a join were trusted up to 5 minutes or the submission time, because they may have no successor.

**Fix.** They are jumps like any other. One without a successor is confirmed when the partition has no unread record and the wall clock has reached it (`ProvisionalJumps`). A live misdated record is ahead of the wall clock, and one in a backlog has successors.

**Other attempts.** The logs `0, 120 s` and `0, 120 s, 1 s` have the same prefix, so no rule on the log alone both closes the first one's window and protects the second. Always waiting for successors would stall the tutorial's four rows and any closing heartbeat.

**Test.** `CorrectInputTest.acceptsTheRecordsAfterAnEarlyMisdatedOne` and `acceptsTheRecordsAfterAMisdatedHeartbeat`.

**Cost.** A record that is misdated, yet in the past and last in its log when it is read, is still trusted, and a replay can decide otherwise. The copies of a source that regions share need [one clock](shared-source-single-heartbeat.md). A record that is late by under 5 minutes can refute a young partition's jumps, and is then accepted.
