# A copy of a shared source misses a decision at a partition's end or at a cut

**Found by** an independent test, by reading (a model), and reproduced in the simulator.

**Symptom.** Two regions joined a misdated record at the end of a bounded source with different versions. An update reached no cut at an offset where one region had confirmed a heartbeat.

**Cause.** Only a waiting record made a copy read [the stored decision](shared-source-single-heartbeat.md). The end of a partition used no clock, and at a cut the copy did not poll for that record.

**Fix.** The end needs a decision as a record does, and a copy at a cut polls while its jump depends on the clock. A reader gets no request for a partition that it has finished, which the file source answers with an exception.

**Test.** `SharedSourceJumpTest.joinsARefutedRecordEquallyInACopyThatReadsItTogetherWithTheEnd` and `appliesAConfirmationInACopyThatReachesItAtACut`.

**Cost.** A partition that ends in such a jump takes one write to the store and a new reader.
