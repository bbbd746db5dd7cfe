# A forgotten `kafka.security.protocol` killed a worker

**Found by** an independent test of the Kafka connector (a model).

**Symptom.** Each submission with a TLS port and no TLS settings ended a 512m worker with `OutOfMemoryError`.

**Cause.** The response size had no limit, and the first four bytes of a TLS alert read as 352 MB.

**Fix.** A response may have 128 MiB, which is above the largest request that a broker accepts by default, and below what a TLS record or text reads as. The error names the setting.

**Test.** `BootstrapAddressTest.allocatesNoBufferForATlsAlert`.

**Cost.** A batch above 128 MiB cannot be read.
