package io.weir.format.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Decoder;
import io.weir.api.io.Encoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.DefaultFor;
import io.weir.codec.json.JsonNaming;
import io.weir.codec.json.Range;
import io.weir.codec.json.Utf8Length;
import io.weir.format.registry.RegistryEncoder;
import io.weir.format.registry.RegistrySchema;
import io.weir.format.registry.SchemaRegistry;
import io.weir.testing.server.SchemaRegistryServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Compares the codecs with Apache Avro's own reader and writer. */
final class AvroTest {
  private static final JsonNaming NAMING = JsonNaming.SNAKE_CASE;

  enum State {
    OPEN,
    CLOSED
  }

  record Point(float x, double y) {}

  record Sample(
      String meterId,
      long time,
      int powerW,
      boolean valid,
      @Nullable String note,
      State state,
      Instant sent,
      LocalDate day,
      UUID id,
      List<@Nullable Point> points,
      Map<String, List<Long>> series) {}

  record Reading(
      @Utf8Length(min = 1, max = 8) String meter,
      @Range(min = 0) long powerW,
      double factor,
      State state,
      int phaseCount,
      @Nullable String note) {
    @DefaultFor("phaseCount")
    static final int DEFAULT_PHASE_COUNT = 3;

    Reading {
      if (factor > 100) {
        throw new IllegalArgumentException("factor exceeds 100");
      }
    }
  }

  record Price(BigDecimal amount, BigDecimal fee, Instant time) {}

  @AutoClose private final SchemaRegistryServer server = new SchemaRegistryServer();
  private final SchemaRegistry registry =
      SchemaRegistry.fromParameters(Map.of("schema-registry.url", server.getUrl()));

  AvroTest() throws IOException {}

  @Test
  void exchangesRandomValuesWithApacheAvro() throws Exception {
    Encoder<Sample> encoder = Avro.createEncoder(registry, "samples-value", Sample.class, NAMING);
    Decoder<Sample> decoder = Avro.createDecoder(registry, Sample.class, NAMING);
    Schema schema = AvroSchemas.deriveSchema(Sample.class, NAMING);
    var random = new Random(1);
    for (int count = 0; count < 2000; count++) {
      Sample sample = createSample(random);
      byte[] bytes = encodeValue(encoder, sample);

      var generic = (GenericRecord) readGeneric(schema, bytes);
      assertThat(generic.get("meter_id")).hasToString(sample.meterId());
      assertThat(generic.get("time")).isEqualTo(sample.time());
      assertThat(generic.get("state")).hasToString(NAMING.convertConstant(sample.state()));
      assertThat(Instant.EPOCH.plus((long) generic.get("sent"), ChronoUnit.MICROS))
          .isEqualTo(sample.sent());
      // The blocking encoder writes negative counts with the sizes of their blocks.
      var rewritten = new ByteArrayOutputStream();
      rewritten.write(bytes, 0, 5);
      BinaryEncoder output = EncoderFactory.get().blockingBinaryEncoder(rewritten, null);
      new GenericDatumWriter<>(schema).write(generic, output);
      output.flush();
      assertThat(decodeBytes(decoder, rewritten.toByteArray())).isEqualTo(sample);
    }
    assertThat(server.listSchemas("samples-value")).containsExactly(schema.toString());
  }

  @Test
  void rejectsDamagedValuesAndThrowsNothingElse() {
    record Projection(UUID id) {}
    Encoder<Sample> encoder = Avro.createEncoder(registry, "samples-value", Sample.class, NAMING);
    List<Decoder<?>> decoders =
        List.of(
            Avro.createDecoder(registry, Sample.class, NAMING),
            Avro.createDecoder(registry, Projection.class, NAMING));
    var random = new Random(2);
    for (int count = 0; count < 10_000; count++) {
      byte[] bytes = encodeValue(encoder, createSample(random));
      Decoder<?> decoder = decoders.get(count % 2);
      int length = random.nextInt(bytes.length);
      assertThatThrownBy(() -> decoder.decodeValue(bytes, 0, length))
          .isInstanceOf(MalformedRecordException.class);
      int start = random.nextInt(5, bytes.length);
      Arrays.fill(
          bytes,
          start,
          Math.min(bytes.length, start + random.nextInt(12)),
          (byte) random.nextInt());
      try {
        assertThat(decodeBytes(decoder, bytes)).isNotNull();
      } catch (MalformedRecordException exception) {
        assertThat(exception.getMessage()).isNotEmpty();
      }
    }
  }

  @Test
  void readsEachVersionOfASchema() throws Exception {
    Decoder<Reading> decoder = Avro.createDecoder(registry, Reading.class, NAMING);
    String first =
        """
        {"name":"meter","type":"string"}, {"name":"power_w","type":"int"},
        {"name":"factor","type":"int"}, {"name":"state","type":"string"}""";
    String second =
        """
        {"name":"state","type":{"type":"enum","name":"S","symbols":["NEW","OPEN"],"default":"OPEN"}},
        {"name":"next","type":["null","R"]}, {"name":"factor","type":"float"},
        {"name":"watts","aliases":["power_w"],"type":["null","long"]},
        {"name":"note","type":"bytes"}, {"name":"meter","type":"string"},
        {"name":"phase_count","type":"int"}""";
    String value =
        """
        {"state":"NEW","next":%s,"factor":0.5,"watts":%s,"note":"n","meter":"%s","phase_count":1}""";
    String leaf = value.formatted(null, null, "m");

    assertThat(
            decodeJson(
                decoder,
                first,
                "{\"meter\":\"m\",\"power_w\":7,\"factor\":2,\"state\":\"closed\"}"))
        .isEqualTo(new Reading("m", 7, 2, State.CLOSED, 3, null));
    assertThat(
            decodeJson(
                decoder, second, value.formatted("{\"R\":" + leaf + "}", "{\"long\":9}", "ä")))
        .isEqualTo(new Reading("ä", 9, 0.5, State.OPEN, 1, "n"));
    Map.of(
            leaf,
            "field watts: null needs @Nullable",
            value.formatted(null, "{\"long\":-1}", "m"),
            "field watts: value=-1 is not from 0",
            value.formatted(null, "{\"long\":1}", "123456789"),
            "field meter: utf8Length=9",
            value.formatted(null, "{\"long\":1}", "m").replace("0.5", "101"),
            "factor exceeds 100")
        .forEach(
            (json, message) ->
                assertThatThrownBy(() -> decodeJson(decoder, second, json))
                    .isInstanceOf(MalformedRecordException.class)
                    .hasMessageContaining(message));
    assertThatThrownBy(
            () -> decodeJson(decoder, "{\"name\":\"meter\",\"type\":\"int\"}", "{\"meter\":1}"))
        .isInstanceOf(MalformedRecordException.class)
        .hasMessageContaining("cannot be read: it lacks field power_w");
  }

  @Test
  void readsAScalarKeyAndAReferencedSchema() throws Exception {
    byte[] key = encodeValue(Avro.createEncoder(registry, "key", Long.class, NAMING), -5L);
    assertThat(decodeBytes(Avro.createDecoder(registry, Long.class, NAMING), key)).isEqualTo(-5);

    record Route(Point start) {}
    var point =
        new RegistrySchema(
            "AVRO", AvroSchemas.deriveSchema(Point.class, NAMING).toString(), List.of());
    var route =
        new RegistrySchema(
            "AVRO",
            createSchema("{\"name\":\"start\",\"type\":\"io.weir.format.avro.Point\"}"),
            List.of(new RegistrySchema.Reference("Point", "geo/point", point)));
    Encoder<byte[]> encoder =
        new RegistryEncoder<>(
            registry, "routes", route, (bytes, output) -> output.writeBytes(bytes));
    assertThat(
            decodeBytes(
                Avro.createDecoder(registry, Route.class, NAMING),
                encodeValue(encoder, new byte[12])))
        .isEqualTo(new Route(new Point(0, 0)));
  }

  @Test
  void writesTheGivenSchema() throws Exception {
    String schema =
        createSchema(
            """
            {"name":"currency","type":"string","default":"EUR"},
            {"name":"time","type":{"type":"long","logicalType":"timestamp-millis"}},
            {"name":"fee","type":{"type":"fixed","name":"F","size":4,"logicalType":"decimal","precision":6,"scale":1}},
            {"name":"amount","type":["null",{"type":"bytes","logicalType":"decimal","precision":6,"scale":2}]}""");
    Encoder<Price> encoder = Avro.createEncoder(registry, "prices", Price.class, NAMING, schema);
    var price =
        new Price(new BigDecimal("-1.28"), new BigDecimal("-0.5"), Instant.ofEpochMilli(-1));
    byte[] bytes = encodeValue(encoder, price);

    var generic = (GenericRecord) readGeneric(new Schema.Parser().parse(schema), bytes);
    assertThat(generic.get("currency")).hasToString("EUR");
    assertThat(generic.get("time")).isEqualTo(-1L);
    assertThat(generic.get("amount")).isEqualTo(ByteBuffer.wrap(new byte[] {-128}));
    assertThat(decodeBytes(Avro.createDecoder(registry, Price.class, NAMING), bytes))
        .isEqualTo(price);
    assertThatThrownBy(
            () ->
                encodeValue(encoder, new Price(new BigDecimal("1.234"), price.fee(), price.time())))
        .hasMessageContaining("without rounding");
  }

  @Test
  void refusesATypeOrSchemaBeforeAnyRecord() {
    record Timed(Duration length) {}
    assertThatThrownBy(() -> Avro.createDecoder(registry, Timed.class, NAMING))
        .hasMessageContaining("field length of type=java.time.Duration");
    assertThatThrownBy(() -> Avro.createEncoder(registry, "s", Price.class, NAMING))
        .hasMessageContaining("field amount is a BigDecimal");
    Map.of(
            "{\"name\":\"x\",\"type\":\"float\"}", "lacks fields=[y]",
            "{\"name\":\"x\",\"type\":\"int\"}", "field x has type=Float",
            "{\"name\":\"z\",\"type\":\"int\"}", "field z has neither",
            "{\"name\":\"x\"}", "the Avro schema is invalid")
        .forEach(
            (fields, message) ->
                assertThatThrownBy(
                        () ->
                            Avro.createEncoder(
                                registry, "s", Point.class, NAMING, createSchema(fields)))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContaining(message));
  }

  private static Sample createSample(Random random) {
    return new Sample(
        "m".repeat(random.nextInt(20)) + (random.nextBoolean() ? "" : "ä€") + random.nextInt(99),
        random.nextLong() >> random.nextInt(64),
        random.nextInt() >> random.nextInt(32),
        random.nextBoolean(),
        random.nextBoolean() ? null : "n".repeat(random.nextInt(100)),
        State.values()[random.nextInt(2)],
        Instant.EPOCH.plus(random.nextLong() >> 10, ChronoUnit.MICROS),
        LocalDate.ofEpochDay(random.nextInt()),
        new UUID(random.nextLong(), random.nextLong()),
        Stream.generate(
                () ->
                    random.nextInt(4) == 0
                        ? null
                        : new Point(random.nextFloat(), random.nextDouble()))
            .limit(random.nextInt(4))
            .toList(),
        random.nextBoolean()
            ? Map.of()
            : Map.of("a", List.of(), "ö", random.longs(random.nextInt(3)).boxed().toList()));
  }

  private static String createSchema(String fields) {
    return "{\"type\":\"record\",\"name\":\"R\",\"fields\":[" + fields + "]}";
  }

  /** Has Apache Avro write {@code json} in the schema with {@code fields}. */
  private <T> T decodeJson(Decoder<T> decoder, String fields, String json) throws Exception {
    Schema schema = new Schema.Parser().parse(createSchema(fields));
    var payload = new ByteArrayOutputStream();
    new GenericDatumWriter<>(schema)
        .write(
            new GenericDatumReader<>(schema)
                .read(null, DecoderFactory.get().jsonDecoder(schema, json)),
            EncoderFactory.get().directBinaryEncoder(payload, null));
    Encoder<byte[]> encoder =
        new RegistryEncoder<>(
            registry,
            "readings-value",
            new RegistrySchema("AVRO", schema.toString(), List.of()),
            (bytes, output) -> output.writeBytes(bytes));
    return decodeBytes(decoder, encodeValue(encoder, payload.toByteArray()));
  }

  private static Object readGeneric(Schema schema, byte[] bytes) throws IOException {
    return new GenericDatumReader<>(schema)
        .read(null, DecoderFactory.get().binaryDecoder(bytes, 5, bytes.length - 5, null));
  }

  private static <T> byte[] encodeValue(Encoder<T> encoder, T value) {
    var output = new ByteWriter();
    encoder.encodeValue(value, output);
    return output.toByteArray();
  }

  private static <T> T decodeBytes(Decoder<T> decoder, byte[] bytes)
      throws MalformedRecordException {
    return decoder.decodeValue(bytes, 0, bytes.length);
  }
}
