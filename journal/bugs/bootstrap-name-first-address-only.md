# Only the first address of a bootstrap name was tried

**Found by** an independent test of the Kafka connector (a model).

**Symptom.** With one DNS name for three brokers and the first one down, restarted tasks never connected.

**Cause.** The client library moves to a name's next address only while it keeps the node's state, which each retry discarded.

**Fix.** After 100 ms without a response, each address of a bootstrap name gets its own connection, under the same name for TLS. Any other connection takes the address whose last failure is the oldest.

**Test.** `BootstrapAddressTest.triesEachAddressOfAName`.

**Cost.** None.
