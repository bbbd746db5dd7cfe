# Whole Kafka records, Avro and Protobuf

## Problem

A decoder saw only a record's value, and a sink wrote only a key and a value. Avro needed a decoder of the user's own, which could only block its task or reject records while the registry was down.

## The whole record

| option | result |
| --- | --- |
| pass the record to every decoder | It changes each user's decoder and the call that the JIT compiler specializes. |
| parse the headers while framing | Every record would pay for them. |
| **a view, behind a cursor that only such sources have** | The headers follow the value in the fetched bytes, so the framing is unchanged. 191 to 195 ns for a reading with its key and a header lookup, against 163 to 187 ns for the plain path. |

The cursor decodes before the runtime takes the record, because the result can make it a tombstone. Debezium needs that: its deletion has a value, and the tombstone after it is optional.

A staged batch gets its timestamp at its publication. One with the records' own timestamps is marked in its unused base sequence.
A recovery finds a transaction through the broker's time index, which would pass such records, so their transaction stores 0 as its lowest timestamp and is scanned from its offsets.

## Waiting for a schema

| option | result |
| --- | --- |
| block in the decoder | Checkpoints stop, and the status has no cause. |
| throw, and restart the attempt | Nothing is rejected, but the whole region rolls back until the registry returns. |
| throw, and repeat the record | The runtime has already moved its position, and the same exception from a function behind the source would repeat output. |
| **ask before each record** | One comparison of five bytes. The position and the log identity stay at the record before. |

An id that the registry does not know was first a reject after two answers a second apart, so that a stray record with a leading zero byte could not stop the job. A replica that lagged longer then turned valid records into rejects.
No delay separates the two cases, so the task waits, and the user declares the invalid ids. Rejects then depend on the log and the parameters alone.
Schemas are cached by decoder and not by worker: a registry that is recreated at the same address gives its ids to other schemas. Only the generated code is shared, by the schema's text.

An encoder cannot wait. So the planner registers its schema and the job stores the id, which also refuses an incompatible schema before the job changes.

## Decoding Avro

Apache Avro parses the schemas and supplies defaults and decimals, and the tests compare with its reader and writer. Its `GenericDatumReader` was not tried on the data path: it builds a generic record of boxed values, which would then be converted.
One method is generated for each pair of a writer's schema and a record type. It reads a varint of up to 8 bytes without a branch for its length, and checks up to 16 bytes of ASCII without a loop.
The gains of those two were not measured separately.

| three alternating runs on 10 million readings | JSON | Avro |
| --- | --- | --- |
| the reader's thread, ns per reading | 163, 187, 170 | 125, 133, 112 |
| the grid job's worker, CPU seconds | 13.05, 13.81, 13.31 | 10.90, 11.83, 11.15 |

With 200,000 readings the JIT compiler dominates, and the ranges overlap.

Message indexes first skipped the entry types of map fields, which a `.proto` file lacks. Confluent's `ProtobufSchema.toMessageIndexes` counts them for a schema that was registered from a descriptor, and its registry appends them after the declared types for one that was registered as text. So the position in the serialized descriptor is right in both cases.

Protobuf uses the job's generated classes and a conversion function. A mapping to records by name would break Protobuf's own rule that a field may be renamed.
Its module is not on the workers' class path, since generated code must meet the `protobuf-java` that the job's JAR brings.
