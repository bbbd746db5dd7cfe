package io.weir.format.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.weir.testing.server.SchemaRegistryServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Requests that depend on details of Confluent's registry. */
final class RegistryRequestTest {
  private static final String REFERENCES =
      "\"references\":[{\"name\":\"Site\",\"subject\":\"site\",\"version\":1}]";

  @Test
  void fetchesAvroWithoutAFormatAndWithASoftDeletedReference() throws IOException {
    RegistrySchema schema =
        fetchSchema(
            Map.of(
                "/schemas/ids/1",
                "{\"schema\":\"reading\"," + REFERENCES + "}",
                "/subjects/site/versions/1?deleted=true",
                "{\"schema\":\"site\"}"));

    assertThat(schema).isEqualTo(createSchema("AVRO"));
  }

  @Test
  void fetchesProtobufAsDescriptors() throws IOException {
    String body = "{\"schemaType\":\"PROTOBUF\",\"schema\":\"%s\"%s}";
    RegistrySchema schema =
        fetchSchema(
            Map.of(
                "/schemas/ids/1",
                body.formatted("text", "," + REFERENCES),
                "/schemas/ids/1?format=serialized",
                body.formatted("reading", "," + REFERENCES),
                "/subjects/site/versions/1?deleted=true",
                body.formatted("text", ""),
                "/subjects/site/versions/1?deleted=true&format=serialized",
                body.formatted("site", "")));

    assertThat(schema).isEqualTo(createSchema("PROTOBUF"));
  }

  /** Confluent's serializers register no reference for a file that is built into the registry. */
  @Test
  void findsASchemaThatWasRegisteredWithoutItsBuiltInImport() throws IOException {
    try (var server = new SchemaRegistryServer()) {
      int id =
          SchemaRegistry.fromParameters(Map.of("schema-registry.url", server.getUrl()))
              .fetchId("value", new RegistrySchema("PROTOBUF", "reading", List.of()));
      SchemaRegistry readOnly =
          SchemaRegistry.fromParameters(
              Map.of(
                  "schema-registry.url",
                  server.getUrl(),
                  "schema-registry.auto-register",
                  "false"));

      assertThat(readOnly.fetchId("value", createSchema("PROTOBUF"))).isEqualTo(id);
      assertThatThrownBy(() -> readOnly.fetchId("other", createSchema("PROTOBUF")))
          .hasMessageContainingAll("/subjects/other", "subjects=[site]");
    }
  }

  private static RegistrySchema createSchema(String type) {
    var site = new RegistrySchema(type, "site", List.of());
    return new RegistrySchema(
        type, "reading", List.of(new RegistrySchema.Reference("Site", "site", site)));
  }

  /** The server answers any other request with status 500. */
  private static RegistrySchema fetchSchema(Map<String, String> bodiesByTarget) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String target = exchange.getRequestURI().toString();
            exchange.sendResponseHeaders(bodiesByTarget.containsKey(target) ? 200 : 500, 0);
            exchange
                .getResponseBody()
                .write(bodiesByTarget.getOrDefault(target, "").getBytes(UTF_8));
          }
        });
    server.start();
    try {
      return SchemaRegistry.fromParameters(
              Map.of("schema-registry.url", "http://127.0.0.1:" + server.getAddress().getPort()))
          .fetchSchema(1);
    } finally {
      server.stop(0);
    }
  }
}
