# A partition with a large batch was never read beside live ones

**Found by** independent testing of c5f77139.

**Symptom.** In a job without windows, a partition stopped at a batch of 950 kB for as long as the others had traffic. Beside another partition's backlog, 200 kB sufficed.

**Cause.** Kafka returns a batch above a limit of the request only for the first partition with records, and `FetchShare` put the live partitions before every backlog.

**Fix.** A backlog that gets nothing in its turn leads the next request.

**Test.** `FetchOrderTest`.

**Cost.** At most every second request starts with a backlog, and the live partitions can then wait for one more.
