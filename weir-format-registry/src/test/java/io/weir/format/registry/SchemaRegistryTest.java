package io.weir.format.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.ServerIdProvider;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.MalformedRecordException;
import io.weir.testing.server.SchemaRegistryServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The wire format, and what each answer of a registry leads to. */
final class SchemaRegistryTest {
  private static final byte[] VALUE = {0, 0, 0, 0, 1, 'x'};

  @AutoClose private final SchemaRegistryServer server = new SchemaRegistryServer();
  private final Map<String, String> parameters =
      new HashMap<>(Map.of("schema-registry.url", server.getUrl() + "/"));

  SchemaRegistryTest() throws IOException {}

  @Test
  void rejectsOnlyWhatTheRegistryHasAnsweredFor() throws Exception {
    assertThat(encodeText(createEncoder("AVRO"))).isEqualTo(VALUE);
    var _ = encodeText(createEncoder("JSON"));
    RegistryDecoder<String> decoder = createDecoder();

    server.setAvailable(false);
    checkStall(decoder, "status=503");
    server.setAvailable(true);
    server.requireAuthorization("Basic YTpi");
    checkStall(decoder, "status=401");
    parameters.put("schema-registry.user-info", "a:b");
    parameters.put("schema-registry.url", server.getUrl() + "/wrong-path");
    checkStall(createDecoder(), "status=404");

    parameters.put("schema-registry.url", server.getUrl());
    RegistryDecoder<String> authorized = createDecoder();
    assertThat(authorized.decodeValue(VALUE, 0, VALUE.length)).isEqualTo("text x");
    Map.of(
            new byte[] {0, 0, 0, 0, 2}, "schemaType=JSON",
            new byte[] {0, -1, 0, 0, 1}, "schemaId=-16777215 is invalid",
            new byte[] {1, 0, 0, 0, 1}, "does not start with",
            new byte[] {0, 0}, "does not start with")
        .forEach(
            (value, message) ->
                assertThatThrownBy(() -> authorized.decodeValue(value, 0, value.length))
                    .isInstanceOf(MalformedRecordException.class)
                    .hasMessageContaining(message));
    server.setAvailable(false);
    assertThat(authorized.requestSchema(VALUE, 0, VALUE.length)).isNull();
  }

  @Test
  void waitsForAnUnknownIdUnlessItIsDeclaredInvalid() throws Exception {
    RegistryDecoder<String> decoder = createDecoder();
    checkStall(decoder, "schema-registry.invalid-ids=1");
    var _ = encodeText(createEncoder("AVRO"));
    assertThat(decoder.decodeValue(VALUE, 0, VALUE.length)).isEqualTo("text x");

    parameters.put("schema-registry.invalid-ids", "0, 2-2147483647");
    RegistryDecoder<String> declared = createDecoder();
    byte[] stray = {0, 0, 0, 9, 9};
    assertThat(declared.requestSchema(stray, 0, stray.length)).isNull();
    assertThatThrownBy(() -> declared.decodeValue(stray, 0, stray.length))
        .isInstanceOf(MalformedRecordException.class)
        .hasMessageContaining("schemaId=2313 is invalid");
    assertThat(declared.decodeValue(VALUE, 0, VALUE.length)).isEqualTo("text x");
    parameters.put("schema-registry.invalid-ids", "5-2");
    assertThatThrownBy(this::createDecoder).hasMessageContaining("no id or range");
  }

  @Test
  void fetchesASchemaAgainAfterItsEviction() throws Exception {
    var registry = SchemaRegistry.fromParameters(parameters);
    var values = new ArrayList<byte[]>();
    var decoder =
        new RegistryDecoder<String>(registry, "AVRO", schema -> (_, _, _) -> schema.text(), 20_000);
    for (int index = 0; index < 10; index++) {
      var schema = new RegistrySchema("AVRO", "text" + index, List.of());
      values.add(encodeText(new RegistryEncoder<>(registry, "subject", schema, (_, _) -> {})));
      assertThat(decoder.decodeValue(values.getLast(), 0, 5)).isEqualTo("text" + index);
    }

    server.setAvailable(false);
    assertThat(decoder.decodeValue(values.get(7), 0, 5)).isEqualTo("text7");
    assertThatThrownBy(() -> decoder.decodeValue(values.getFirst(), 0, 5))
        .hasMessageContaining("status=503");
    server.setAvailable(true);
    assertThat(decoder.decodeValue(values.getFirst(), 0, 5)).isEqualTo("text0");
  }

  @Test
  void asksTheNextServerIfTheFirstLags() throws Exception {
    var _ = encodeText(createEncoder("AVRO"));
    try (var lagging = new SchemaRegistryServer()) {
      parameters.put("schema-registry.url", lagging.getUrl() + "," + server.getUrl());

      assertThat(createDecoder().decodeValue(VALUE, 0, VALUE.length)).isEqualTo("text x");
    }
  }

  @Test
  void asksTheNextServer() throws Exception {
    var _ = encodeText(createEncoder("AVRO"));
    try (var unavailable = new SchemaRegistryServer()) {
      unavailable.setAvailable(false);
      parameters.put("schema-registry.url", unavailable.getUrl() + ", " + server.getUrl());

      assertThat(createDecoder().decodeValue(VALUE, 0, VALUE.length)).isEqualTo("text x");
    }
  }

  @Test
  void writesWithAStoredIdWhileTheRegistryIsUnavailable() {
    Map<String, String> ids = createEncoder("AVRO").fetchServerIds();
    ids.forEach((address, id) -> parameters.put(ServerIdProvider.PARAMETER_PREFIX + address, id));
    server.setAvailable(false);

    assertThat(encodeText(createEncoder("AVRO"))).isEqualTo(VALUE);
    assertThat(createEncoder("AVRO").fetchServerIds()).isEqualTo(ids);
    assertThatThrownBy(createEncoder("JSON")::fetchServerIds).hasMessageContaining("unavailable");
  }

  @Test
  void refusesASchemaThatItMayNotRegister() {
    var _ = createEncoder("AVRO").fetchServerIds();
    server.freezeSubject("a subject");
    assertThatThrownBy(createEncoder("JSON")::fetchServerIds).hasMessageContaining("incompatible");

    parameters.put("schema-registry.auto-register", "false");
    assertThat(encodeText(createEncoder("AVRO"))).isEqualTo(VALUE);
    assertThatThrownBy(createEncoder("JSON")::fetchServerIds).hasMessageContaining("not found");
  }

  @Test
  void refusesInvalidSettings() {
    for (String url : List.of("", "registry:8081", "http://user:secret@registry")) {
      assertThatThrownBy(() -> SchemaRegistry.fromParameters(Map.of("schema-registry.url", url)))
          .hasMessageContaining("must be URLs")
          .hasMessageNotContaining("secret");
    }
    parameters.put("schema-registry.user", "a");
    assertThatThrownBy(this::createDecoder).hasMessageContaining("schema-registry.user is unknown");
  }

  private static void checkStall(RegistryDecoder<String> decoder, String cause) {
    assertThat(decoder.requestSchema(VALUE, 0, VALUE.length))
        .failsWithin(Duration.ofSeconds(60))
        .withThrowableThat()
        .withMessageContaining(cause);
    assertThatThrownBy(() -> decoder.decodeValue(VALUE, 0, VALUE.length))
        .isInstanceOf(UncheckedIOException.class);
  }

  private RegistryDecoder<String> createDecoder() {
    return new RegistryDecoder<>(
        SchemaRegistry.fromParameters(parameters),
        "AVRO",
        schema ->
            (array, offset, length) ->
                schema.text() + " " + new String(array, offset, length, UTF_8));
  }

  private RegistryEncoder<String> createEncoder(String schemaType) {
    return new RegistryEncoder<>(
        SchemaRegistry.fromParameters(parameters),
        "a subject",
        new RegistrySchema(schemaType, "text", List.of()),
        (text, output) -> output.writeBytes(text.getBytes(UTF_8)));
  }

  private static byte[] encodeText(RegistryEncoder<String> encoder) {
    var output = new ByteWriter();
    encoder.encodeValue("x", output);
    return output.toByteArray();
  }
}
