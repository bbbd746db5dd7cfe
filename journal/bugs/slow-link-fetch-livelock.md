# A source never read a backlog over a slow link

**Found by** an independent test of the Kafka connector (a model).

**Symptom.** At 300 kB/s, each fetch of 4 MiB timed out after 10 s and was repeated. The status showed no lag, and the cause only at times.

**Cause.** The library's timeout covers the whole response.

**Fix.** `BrokerConnections` counts the timeout from the last received byte. Halving the fetch would not pass a single large batch, and would have to be repeated for the transport, the progress and the checkpoint log.

**Test.** `SourceStallTest.readsAResponseThatTakesLongerThanTheRequestTimeout`.

**Cost.** None.
