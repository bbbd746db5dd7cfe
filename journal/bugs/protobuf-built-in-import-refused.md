# A registered Protobuf schema is not found because of a built-in import

**Found by** a review of c5f77139, and of Confluent's source.

**Symptom.** With `auto-register=false`, a sink whose file imports `google/type/date.proto` was refused, although its schema was registered.

**Cause.** Confluent's serializers register no reference for the files that are built into the registry. Weir looked for a subject of each import outside `google/protobuf/`.

**Fix.** An import that its subject lacks gets no reference, and the lookup of the schema itself decides. A list of the built-in files would differ between registries and versions.

**Test.** `RegistryRequestTest.findsASchemaThatWasRegisteredWithoutItsBuiltInImport`, against a mock.

**Cost.** None.
