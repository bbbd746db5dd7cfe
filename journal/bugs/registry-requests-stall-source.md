# A source waits for a schema that the registry has

**Found by** independent testing of c5f77139.

**Symptom.** An Avro source read nothing from many releases of Confluent's registry up to 7.8.1. With any version, a source stopped at a schema whose reference was soft-deleted.

**Cause.** Each request had `format=serialized`, on which those versions fail for Avro, and none had `deleted=true`.

**Fix.** The format is requested only once the answer has named the type `PROTOBUF`. References are requested with `deleted=true`.

**Test.** `RegistryRequestTest`, against a mock.

**Cost.** Two requests instead of one for each Protobuf schema.
