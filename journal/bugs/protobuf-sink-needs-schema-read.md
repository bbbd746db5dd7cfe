# A Protobuf sink is refused if it may not read its schema

**Found by** independent testing of 19f239ae.

**Symptom.** A sink that 0.4.0 accepted was refused by a mock registry that permitted the registration, but no read.

**Cause.** Each submission fetched the registered schema for its message indexes.

**Fix.** A refusal counts like a schema in text: only a type that is nested after a map field needs the descriptor.

**Test.** `MessageIndexTest.refusesOnlyATypeAfterAMapFieldWithoutTheRegisteredDescriptor`.

**Cost.** None.
