# Two nested types get the same Avro name

**Found by** independent testing of c5f77139.

**Symptom.** A sink whose record has `Meter.Status` and `Breaker.Status` was refused with "lacks symbol".

**Cause.** A derived name was the package and the simple name, so the second type became a reference to the first.

**Fix.** A second, different definition of a name has its enclosing classes in the namespace. Doing that for all nested types would change each schema that is already registered.

**Test.** `AvroResolutionTest.derivesDistinctNamesForTypesOfOneSimpleName`.

**Cost.** A second type that was a subset of the first now registers a new schema version.
