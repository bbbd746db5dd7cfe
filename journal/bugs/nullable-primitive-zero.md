# A `@Nullable` primitive read an absent value as zero

- **Found by** an independent test of the connectors (a model).
- **Symptom.** An empty cell, or a missing or null JSON field, became `0`, `0.0` or `false`.
- **Cause.** The decoders accepted null for the annotation, and a method handle's cast turned it into zero.
- **Fix.** `RecordType.isNullable` is false for a primitive, so such a record is malformed.
- **Rejected.** Refusing the type would stop jobs whose input has all values.
- **Test.** `SavedFilesTest.rejectsAnAbsentValueOfANullablePrimitive`
- **Cost.** A job that relied on the zero needs the boxed type.
