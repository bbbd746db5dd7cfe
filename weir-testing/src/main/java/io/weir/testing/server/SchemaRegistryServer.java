package io.weir.testing.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonName;
import io.weir.codec.json.JsonNaming;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A schema registry in memory, on loopback, with the requests of Confluent's REST API that Weir
 * sends. It compares schemas as text, and checks no compatibility. Thread-safe.
 */
public final class SchemaRegistryServer implements AutoCloseable {
  record Reference(String name, String subject, int version) {}

  record Schema(String schema, @Nullable String schemaType, @Nullable List<Reference> references) {}

  record Version(
      int id,
      int version,
      String schema,
      @Nullable String schemaType,
      @Nullable List<Reference> references) {}

  record Failure(@JsonName("error_code") int errorCode, String message) {}

  private final HttpServer server;
  private final List<Schema> schemas = new ArrayList<>();
  private final Map<String, List<Integer>> idsBySubject = new HashMap<>();
  private final Set<String> frozenSubjects = new HashSet<>();
  private boolean available = true;
  private @Nullable String authorization;

  /** Starts on a free port. */
  public SchemaRegistryServer() throws IOException {
    this(0);
  }

  public SchemaRegistryServer(int port) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  /** Returns the value of the parameter {@code schema-registry.url}. */
  public String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** While it is unavailable, it answers each request with status 503. */
  public synchronized void setAvailable(boolean value) {
    available = value;
  }

  /** Requires this value of the header {@code Authorization}. */
  public synchronized void requireAuthorization(String value) {
    authorization = value;
  }

  /** Makes {@code subject} refuse each new schema as incompatible. */
  public synchronized void freezeSubject(String subject) {
    frozenSubjects.add(subject);
  }

  /** Returns the text of each version of {@code subject}. */
  public synchronized List<String> listSchemas(String subject) {
    return listIds(subject).stream().map(id -> schemas.get(id - 1).schema()).toList();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Record response = createResponse(exchange, exchange.getRequestBody().readAllBytes());
      byte[] body = encodeJson(response);
      // The status is the first three digits of an error code.
      int code = response instanceof Failure failure ? failure.errorCode() : 200;
      exchange.sendResponseHeaders(code < 1000 ? code : code / 100, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private synchronized Record createResponse(HttpExchange exchange, byte[] body) {
    if (!available) {
      return new Failure(503, "Service unavailable");
    }
    if (authorization != null
        && !authorization.equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
      return new Failure(401, "Unauthorized");
    }
    String path = exchange.getRequestURI().getRawPath();
    String[] segments = path.split("/", -1);
    String request = exchange.getRequestMethod() + " " + path;
    if (request.matches("GET /schemas/ids/-?[0-9]{1,10}")) {
      long id = Long.parseLong(segments[3]);
      return id < 1 || id > schemas.size()
          ? new Failure(40403, "Schema not found")
          : schemas.get((int) id - 1);
    }
    if (request.matches("GET /subjects/[^/]+/versions/[1-9][0-9]{0,8}")) {
      return describeVersion(URLDecoder.decode(segments[2], UTF_8), Integer.parseInt(segments[4]));
    }
    if (request.matches("POST /subjects/[^/]+(/versions)?")) {
      return findSchema(URLDecoder.decode(segments[2], UTF_8), body, segments.length > 3);
    }
    return new Failure(404, "HTTP 404 Not Found");
  }

  private Record findSchema(String subject, byte[] body, boolean registers) {
    Schema schema;
    try {
      schema =
          Json.createDecoder(Schema.class, JsonNaming.UNCHANGED).decodeValue(body, 0, body.length);
    } catch (MalformedRecordException exception) {
      return new Failure(42201, "Invalid schema: " + exception.getMessage());
    }
    List<Integer> ids = listIds(subject);
    if (!ids.contains(schemas.indexOf(schema) + 1)) {
      if (!registers) {
        return new Failure(40403, "Schema not found");
      }
      if (frozenSubjects.contains(subject)) {
        return new Failure(409, "Schema being registered is incompatible with an earlier schema");
      }
      if (!schemas.contains(schema)) {
        schemas.add(schema);
      }
      ids.add(schemas.indexOf(schema) + 1);
    }
    return describeVersion(subject, ids.indexOf(schemas.indexOf(schema) + 1) + 1);
  }

  private Record describeVersion(String subject, int version) {
    List<Integer> ids = listIds(subject);
    if (version > ids.size()) {
      return new Failure(40402, "Version not found");
    }
    int id = ids.get(version - 1);
    Schema schema = schemas.get(id - 1);
    return new Version(id, version, schema.schema(), schema.schemaType(), schema.references());
  }

  private List<Integer> listIds(String subject) {
    return requireNonNull(idsBySubject.computeIfAbsent(subject, _ -> new ArrayList<>()));
  }

  @SuppressWarnings("unchecked")
  private static byte[] encodeJson(Record value) {
    var output = new ByteWriter();
    Json.createEncoder((Class<Record>) value.getClass(), JsonNaming.UNCHANGED)
        .encodeValue(value, output);
    return output.toByteArray();
  }
}
