# A key of the Avro schema `bytes` loses its first byte

**Found by** independent testing of c5f77139.

**Symptom.** Keys from Confluent's serializer were rejects, or lost a byte that passed as their length.

**Cause.** The registry's wire format omits Avro's length if the whole schema is `bytes`. Weir read and wrote one.

**Fix.** Both sides omit it, also for a `decimal`.

**Test.** `AvroResolutionTest.omitsTheLengthIfTheWholeSchemaIsBytes`.

**Cost.** The reader copies such a payload once more. Payloads that 0.4.0 wrote cannot be told from raw ones, so they are read with their length as data.
