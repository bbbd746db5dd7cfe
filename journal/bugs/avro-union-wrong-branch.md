# Avro takes the first branch of a union that fits

**Found by** independent testing of c5f77139.

**Symptom.** With the schema `[MeterConnected, MeterDisconnected]`, a `MeterDisconnected` was published as `MeterConnected`. A source likewise read both events as either type.

**Cause.** Neither side compared names, and the writer took the first branch whose structure fit.

**Fix.** `AvroUnions` excludes the other records or enums once one branch has the Java type's name. Among the branches that fit, the writer selects as `GenericData.resolveUnion` does, and refuses a tie. That method itself needs the full name, which a Java record seldom has. A type whose name no branch has still reads each branch that fits, as a projection.

**Test.** `AvroResolutionTest` compares the bytes for random unions with those of `GenericDatumWriter`.

**Cost.** None for each value. A sink with an ambiguous union is refused.
