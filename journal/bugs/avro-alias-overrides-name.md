# An Avro alias displaces a field's own name

**Found by** independent testing of c5f77139.

**Symptom.** With the field `power_w` of the alias `power`, a record with both components got null for `powerW`.

**Cause.** `ReaderCompiler` gave a field to the first component that matched it in any way.

**Fix.** Names are matched first, and aliases only among the remaining fields. An ambiguous alias is a reject. Two components with one field name, and two enum constants with one symbol, are refused. Avro's own `Schema.applyAliases` does not apply, since it takes the aliases of the reader's schema, and these are the writer's.

**Test.** `AvroResolutionTest` compares random schemas with `GenericDatumReader`.

**Cost.** None for each value.
