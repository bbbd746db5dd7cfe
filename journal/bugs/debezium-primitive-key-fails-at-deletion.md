# The first deletion fails a job whose Debezium key is `long`

**Found by** independent testing of c5f77139.

**Symptom.** Each attempt failed with "Cannot cast java.lang.Long to long".

**Cause.** `Class.cast` fails for any primitive class.

**Fix.** The key decoder works with the boxed type.

**Test.** `DebeziumJsonTest.readsAKeyOfAPrimitiveType`.

**Cost.** None.
