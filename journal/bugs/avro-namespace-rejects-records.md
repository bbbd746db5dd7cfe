# A hyphen in an Avro namespace rejects each record

**Found by** independent testing of c5f77139.

**Symptom.** Records of the namespace `billing-db.public.readings` were `MALFORMED`.

**Cause.** Avro 1.12 validates namespaces, and registries have schemas from versions that did not.

**Fix.** The parser validates no names, as in the registry itself.

**Test.** `AvroResolutionTest.acceptsNamesThatEarlierVersionsOfAvroAccepted`.

**Cost.** None.
