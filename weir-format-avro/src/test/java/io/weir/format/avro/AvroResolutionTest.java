package io.weir.format.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Encoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.JsonName;
import io.weir.codec.json.JsonNaming;
import io.weir.format.registry.RegistryEncoder;
import io.weir.format.registry.RegistrySchema;
import io.weir.format.registry.SchemaRegistry;
import io.weir.testing.server.SchemaRegistryServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.RandomData;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Compares the mapping of random schemas to Java types with Apache Avro's own resolution. */
final class AvroResolutionTest {
  private static final JsonNaming NAMING = JsonNaming.SNAKE_CASE;
  private static final String PACKAGE = "io.weir.format.avro";
  private static final int ROUND_COUNT = 300;

  record Disconnected(String meter) {}

  record Event(String meter) {}

  enum Phase {
    L1,
    L2
  }

  record Versions(@Nullable Long power, @Nullable Long powerW, @Nullable Double factor) {}

  record Meter(Status status) {
    enum Status {
      ONLINE
    }
  }

  record Breaker(Status status) {
    enum Status {
      OPEN,
      CLOSED
    }
  }

  record Status(Meter meter, Breaker breaker, Breaker spare) {}

  /** A Java value, the same in Apache Avro's generic form, and the branch for both. */
  private record Sample(Object value, Object datum, Schema branch) {}

  private final Random random = new Random(1);

  @AutoClose private final SchemaRegistryServer server = new SchemaRegistryServer();
  private final SchemaRegistry registry =
      SchemaRegistry.fromParameters(Map.of("schema-registry.url", server.getUrl()));

  AvroResolutionTest() throws IOException {}

  @Test
  void writesTheBranchThatApacheAvroSelects() throws Exception {
    Schema record = createEventSchema(PACKAGE + ".Disconnected");
    Schema phase = createPhaseSchema("grid.Phase");
    List<Sample> samples =
        List.of(
            new Sample(new Disconnected("m"), createEvent(record), record),
            new Sample(Phase.L2, new GenericData.EnumSymbol(phase, "L2"), phase),
            new Sample(7, 7, Schema.create(Schema.Type.INT)),
            new Sample(7L, 7L, Schema.create(Schema.Type.LONG)),
            new Sample(0.1f, 0.1f, Schema.create(Schema.Type.FLOAT)),
            new Sample(0.1, 0.1, Schema.create(Schema.Type.DOUBLE)),
            new Sample("L2", "L2", Schema.create(Schema.Type.STRING)),
            new Sample(
                new byte[] {1}, ByteBuffer.wrap(new byte[] {1}), Schema.create(Schema.Type.BYTES)));
    var branches = new ArrayList<>(samples.stream().map(Sample::branch).toList());
    branches.addAll(
        List.of(
            Schema.create(Schema.Type.NULL),
            createEventSchema(PACKAGE + ".Connected"),
            createEventSchema("other.Disconnected"),
            createPhaseSchema("grid.Conductor"),
            Schema.createFixed("One", null, "grid", 1)));
    for (int round = 0; round < ROUND_COUNT; round++) {
      Sample sample = samples.get(random.nextInt(samples.size()));
      Collections.shuffle(branches, random);
      Schema union =
          Schema.createUnion(
              branches.stream()
                  .filter(branch -> branch.equals(sample.branch) || random.nextBoolean())
                  .toList());
      var output = new ByteWriter();

      new AvroWriters(NAMING)
          .createEncoder(union, sample.value.getClass())
          .encodeValue(sample.value, output);

      assertThat(output.toByteArray())
          .as("%s in %s", sample.value, union)
          .isEqualTo(writeDatum(union, sample.datum));
    }
  }

  @Test
  void refusesToWriteAnAmbiguousUnion() {
    Schema events =
        Schema.createUnion(createEventSchema("a.Connected"), createEventSchema("b.Connected"));
    assertThatThrownBy(() -> createEncoder(Event.class, events))
        .hasMessageContaining("branches=[a.Connected, b.Connected]");
    Schema changed = SchemaBuilder.record("Event").fields().requiredString("feeder").endRecord();
    assertThatThrownBy(
            () ->
                createEncoder(
                    Event.class, Schema.createUnion(createEventSchema("Connected"), changed)))
        .hasMessageContaining("field feeder");
  }

  @Test
  void readsOnlyTheBranchWithTheNameOfTheType() throws Exception {
    Schema other = createEventSchema("grid.Connected");
    Schema renamed = createEventSchema("grid.Removed");
    renamed.addAlias("Disconnected");
    for (Schema named : List.of(createEventSchema("grid.Disconnected"), renamed)) {
      Schema union = Schema.createUnion(other, named);
      byte[] otherPayload = writeDatum(union, createEvent(other));

      assertThat(decodePayload(Disconnected.class, union, writeDatum(union, createEvent(named))))
          .isEqualTo(new Disconnected("m"));
      assertThatThrownBy(() -> decodePayload(Disconnected.class, union, otherPayload))
          .isInstanceOf(MalformedRecordException.class)
          .hasMessageContaining("branch=grid.Connected");
      assertThat(decodePayload(Event.class, union, otherPayload)).isEqualTo(new Event("m"));
    }
  }

  /** Each alias is the name of another component, and the further fields are skipped. */
  @Test
  void readsTheFieldsOfARandomSchemaByName() throws Exception {
    Schema readerSchema = AvroSchemas.deriveSchema(Versions.class, NAMING);
    List<String> names = List.of("power", "power_w", "factor");
    for (int round = 0; round < ROUND_COUNT; round++) {
      var fields = new ArrayList<Schema.Field>();
      for (String name : List.of("power", "power_w", "factor", "a", "b")) {
        Schema number = Schema.create(random.nextBoolean() ? Schema.Type.INT : Schema.Type.LONG);
        var field = new Schema.Field(name, names.contains(name) ? number : createSchema(3));
        if (names.contains(name)) {
          field.addAlias(names.get(random.nextInt(names.size())));
        }
        fields.add(field);
      }
      Collections.shuffle(fields, random);
      Schema schema =
          Schema.createRecord(
              "Versions", null, PACKAGE, false, fields.subList(0, random.nextInt(1, 6)));
      byte[] payload = writeDatum(schema, new RandomData(schema, 1, round).iterator().next());
      GenericRecord expected =
          new GenericDatumReader<GenericRecord>(schema, readerSchema)
              .read(null, DecoderFactory.get().binaryDecoder(payload, null));

      assertThat(
              ReaderCompiler.compileDecoder(schema, Versions.class, NAMING)
                  .decodeValue(payload, 0, payload.length))
          .as("%s", schema)
          .isEqualTo(
              new Versions(
                  (Long) expected.get("power"),
                  (Long) expected.get("power_w"),
                  (Double) expected.get("factor")));
    }
  }

  @Test
  void rejectsAnAmbiguousAlias() {
    Map.of(
            """
            {"name":"a","type":"long","aliases":["power"]}, {"name":"b","type":"long","aliases":["power"]}""",
            "fields=[a, b] all have alias=power",
            """
            {"name":"a","type":"long","aliases":["power","power_w"]}, {"name":"b","type":"long"}""",
            "aliases of two components")
        .forEach(
            (fields, message) ->
                assertThatThrownBy(
                        () ->
                            decodePayload(
                                Versions.class,
                                "{\"type\":\"record\",\"name\":\"R\",\"fields\":[" + fields + "]}",
                                new byte[] {2, 4}))
                    .isInstanceOf(MalformedRecordException.class)
                    .hasMessageContaining(message));
  }

  @Test
  void refusesTwoJavaNamesForOneAvroName() {
    record Twice(long power, @JsonName("power") long watts) {}
    enum Unit {
      mW,
      MW
    }
    assertThatThrownBy(() -> Avro.createDecoder(registry, Twice.class, NAMING))
        .hasMessageContaining("fieldName=power");
    for (Schema schema :
        List.of(Schema.create(Schema.Type.STRING), SchemaBuilder.enumeration("U").symbols("mw"))) {
      assertThatThrownBy(() -> createEncoder(Unit.class, schema))
          .hasMessageContaining("constants mW and MW");
    }
    assertThatThrownBy(() -> decodePayload(Unit.class, "\"string\"", new byte[] {4, 'm', 'w'}))
        .isInstanceOf(MalformedRecordException.class);
  }

  /** Confluent's serializer and deserializer pass such a payload unchanged. */
  @Test
  void omitsTheLengthIfTheWholeSchemaIsBytes() throws Exception {
    Encoder<byte[]> encoder = Avro.createEncoder(registry, "key", byte[].class, NAMING);
    var decoder = Avro.createDecoder(registry, byte[].class, NAMING);
    for (int length = 0; length < ROUND_COUNT; length++) {
      var bytes = new byte[length];
      random.nextBytes(bytes);
      byte[] encoded = encodeValue(encoder, bytes);

      assertThat(Arrays.copyOfRange(encoded, 5, encoded.length)).isEqualTo(bytes);
      assertThat(decoder.decodeValue(encoded, 0, encoded.length)).isEqualTo(bytes);
    }
    String decimal = "{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":4,\"scale\":1}";
    assertThat(decodePayload(BigDecimal.class, decimal, new byte[] {1, 0})).hasToString("25.6");
  }

  @Test
  void acceptsNamesThatEarlierVersionsOfAvroAccepted() throws Exception {
    for (String name : List.of("billing-db.public.Value", "1st.Value", "a..b.Value", "ä.€")) {
      String schema = createEventSchema("Event").toString().replace("Event", name);

      assertThat(decodePayload(Event.class, schema, new byte[] {2, 'm'})).isEqualTo(new Event("m"));
      assertThat(
              encodeValue(
                  Avro.createEncoder(registry, "events", Event.class, NAMING, schema),
                  new Event("m")))
          .endsWith(2, 'm');
    }
  }

  @Test
  void derivesDistinctNamesForTypesOfOneSimpleName() throws Exception {
    var value =
        new Status(
            new Meter(Meter.Status.ONLINE),
            new Breaker(Breaker.Status.CLOSED),
            new Breaker(Breaker.Status.OPEN));
    byte[] encoded = encodeValue(Avro.createEncoder(registry, "s", Status.class, NAMING), value);

    Schema schema = new Schema.Parser().parse(server.listSchemas("s").getFirst());
    assertThat(
            new GenericDatumReader<>(schema)
                .read(
                    null, DecoderFactory.get().binaryDecoder(encoded, 5, encoded.length - 5, null))
                .toString())
        .containsSubsequence("online", "closed", "open");
    assertThat(schema.getField("meter").schema().getFullName()).isEqualTo(PACKAGE + ".Meter");
  }

  private Schema createSchema(int maxDepth) {
    String name = "N" + random.nextLong(Long.MAX_VALUE);
    List<Schema.Type> types = List.of(Schema.Type.values());
    Schema.Type type = maxDepth == 0 ? Schema.Type.STRING : types.get(random.nextInt(types.size()));
    return switch (type) {
      case RECORD ->
          Schema.createRecord(
              name, null, null, false, List.of(new Schema.Field("f", createSchema(maxDepth - 1))));
      case ARRAY -> Schema.createArray(createSchema(maxDepth - 1));
      case MAP -> Schema.createMap(createSchema(maxDepth - 1));
      case UNION -> Schema.createUnion(Schema.create(Schema.Type.NULL), createPhaseSchema(name));
      case ENUM -> createPhaseSchema(name);
      case FIXED -> Schema.createFixed(name, null, null, random.nextInt(1, 9));
      case NULL -> Schema.create(Schema.Type.BOOLEAN);
      default -> Schema.create(type);
    };
  }

  private static Schema createEventSchema(String fullName) {
    return SchemaBuilder.record(fullName).fields().requiredString("meter").endRecord();
  }

  private static Schema createPhaseSchema(String fullName) {
    return SchemaBuilder.enumeration(fullName).symbols("L1", "L2");
  }

  private static GenericRecord createEvent(Schema schema) {
    return new GenericRecordBuilder(schema).set("meter", "m").build();
  }

  private <T> Encoder<T> createEncoder(Class<T> type, Schema schema) {
    return Avro.createEncoder(registry, "value", type, NAMING, schema.toString());
  }

  private <T> T decodePayload(Class<T> type, Object schema, byte[] payload) throws Exception {
    Encoder<byte[]> encoder =
        new RegistryEncoder<>(
            registry,
            "value",
            new RegistrySchema("AVRO", schema.toString(), List.of()),
            (bytes, output) -> output.writeBytes(bytes));
    byte[] encoded = encodeValue(encoder, payload);
    return Avro.createDecoder(registry, type, NAMING).decodeValue(encoded, 0, encoded.length);
  }

  private static byte[] writeDatum(Schema schema, Object datum) throws IOException {
    var payload = new ByteArrayOutputStream();
    new GenericDatumWriter<>(schema)
        .write(datum, EncoderFactory.get().directBinaryEncoder(payload, null));
    return payload.toByteArray();
  }

  private static <T> byte[] encodeValue(Encoder<T> encoder, T value) {
    var output = new ByteWriter();
    encoder.encodeValue(value, output);
    return output.toByteArray();
  }
}
