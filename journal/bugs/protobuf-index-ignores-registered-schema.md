# A Protobuf sink's records name another message type

**Found by** independent testing of c5f77139.

**Symptom.** With a registry that normalizes schemas, the indexes of a type that is nested after a map field named the map's entry type.

**Cause.** They came from the job's descriptor, and not from the schema that the id stands for.

**Fix.** `RegistryEncoder` fetches that schema at the submission, and the job stores the indexes with the id. If the registry returns only text, the job's descriptor serves for a type that follows no map field, and any other is refused.

**Test.** `MessageIndexTest` resolves the indexes in randomly reordered descriptors with protobuf-java. Its registry is a mock.

**Cost.** Two more requests at a submission, and two for each import.
