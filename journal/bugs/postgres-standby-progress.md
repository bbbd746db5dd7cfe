# A lagging standby looked like lost output

- **Found by** an independent test of the connectors (a model), from reading the code.
- **How it showed.** By the code, a sink that connects to a standby during a failover reports that the progress has gone back, and names `reset-sink`.
- **Cause.** The claim read and judged the progress before its first write.
- **Fix.** A read-only session is a transient error at its opening.
- **Test.** `TableErrorTest.retriesWithoutJudgingTheProgressOfAReadOnlyServer`, with a read-only session in the place of a standby.
- **Cost.** None.
