package io.weir.format.registry;

import static io.weir.format.registry.RegistryClient.encodeSegment;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.connector.ServerIdProvider;
import io.weir.api.io.ByteWriter;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How to reach a schema registry with Confluent's REST API. Constructing one performs no I/O. */
public final class SchemaRegistry {
  private static final String PREFIX = "schema-registry.";
  private static final Set<String> SETTINGS =
      Set.of("url", "user-info", "auto-register", "invalid-ids");
  private static final int SUBJECT_NOT_FOUND = 40401;
  private static final int SCHEMA_NOT_FOUND = 40403;
  private static final int NO_VERSION = 0;
  private static final int MAX_REFERENCE_DEPTH = 32;
  private static final Pattern ID_RANGE_PATTERN = Pattern.compile("(\\d{1,10})(?:-(\\d{1,10}))?");

  record ReferenceBody(String name, String subject, int version) {}

  record SchemaBody(
      String schema, @Nullable String schemaType, @Nullable List<ReferenceBody> references) {}

  record IdBody(int id) {}

  record VersionBody(int id, int version) {}

  /** Includes both ends. */
  private record IdRange(long firstId, long lastId) {}

  private final Map<String, String> parameters;
  private final RegistryClient client;
  private final String url;
  private final boolean registersSchemas;
  private final List<IdRange> invalidIds;

  private SchemaRegistry(Map<String, String> parameters) {
    this.parameters = parameters;
    for (String name : parameters.keySet()) {
      if (name.startsWith(PREFIX) && !SETTINGS.contains(name.substring(PREFIX.length()))) {
        throw new IllegalArgumentException(
            "parameter %s is unknown: %s takes url, user-info, auto-register and invalid-ids"
                .formatted(name, PREFIX));
      }
    }
    url = parameters.getOrDefault(PREFIX + "url", "");
    String userInfo = parameters.get(PREFIX + "user-info");
    client =
        new RegistryClient(
            Stream.of(url.split(",", -1)).map(SchemaRegistry::parseServer).toList(),
            userInfo == null
                ? null
                : "Basic " + Base64.getEncoder().encodeToString(userInfo.getBytes(UTF_8)));
    String autoRegister = parameters.getOrDefault(PREFIX + "auto-register", "true");
    if (!autoRegister.equals("true") && !autoRegister.equals("false")) {
      throw new IllegalArgumentException(
          "parameter " + PREFIX + "auto-register=" + autoRegister + " is not true or false");
    }
    registersSchemas = autoRegister.equals("true");
    String invalidText = parameters.getOrDefault(PREFIX + "invalid-ids", "");
    invalidIds =
        invalidText.isBlank()
            ? List.of()
            : Stream.of(invalidText.split(",", -1)).map(SchemaRegistry::parseIdRange).toList();
  }

  /** Reads {@code schema-registry.url} and the other parameters with that prefix. */
  public static SchemaRegistry fromParameters(Map<String, String> parameters) {
    return new SchemaRegistry(parameters);
  }

  /** Returns true for a negative id, which no registry assigns, and for a declared one. */
  boolean isInvalidId(int id) {
    return id < 0
        || invalidIds.stream().anyMatch(range -> id >= range.firstId() && id <= range.lastId());
  }

  /** Returns the schema with those that it refers to. Blocks. */
  RegistrySchema fetchSchema(int id) throws IOException {
    try {
      return fetchSchema("/schemas/ids/" + id, new HashMap<>(), 0);
    } catch (RegistryClient.RefusalException refusal) {
      if (refusal.errorCode == SCHEMA_NOT_FOUND) {
        throw new IOException(
            "the schema registry has no schemaId=%1$d yet. Check %2$surl. If the value is not in the registry's format, reject it with `weir job update JOB --param %2$sinvalid-ids=%1$d`"
                .formatted(id, PREFIX),
            refusal);
      }
      throw refusal;
    }
  }

  /** Returns the id of {@code schema} in {@code subject}, and registers it if allowed. Blocks. */
  int fetchId(String subject, RegistrySchema schema) throws IOException {
    var versionsBySubject = new HashMap<String, Integer>();
    byte[] body = createBody(schema, versionsBySubject);
    String path = "/subjects/" + encodeSegment(subject);
    try {
      return client
          .sendRequest(registersSchemas ? path + "/versions" : path, body, IdBody.class)
          .id();
    } catch (RegistryClient.RefusalException refusal) {
      versionsBySubject.values().removeIf(version -> version != NO_VERSION);
      throw versionsBySubject.isEmpty()
          ? refusal
          : new RegistryClient.RefusalException(
              "%s. It also lacks the imported schemas of subjects=%s"
                  .formatted(refusal.getMessage(), new TreeSet<>(versionsBySubject.keySet())),
              refusal.errorCode);
    }
  }

  /** Returns the name under which a job stores a result of {@link #fetchId}. */
  String formatAddress(String subject, RegistrySchema schema) {
    return "schema:%s:%s"
        .formatted(subject, UUID.nameUUIDFromBytes((url + " " + schema).getBytes(UTF_8)));
  }

  @Nullable String findStoredId(String address) {
    return parameters.get(ServerIdProvider.PARAMETER_PREFIX + address);
  }

  private RegistrySchema fetchSchema(String path, Map<String, RegistrySchema> fetched, int depth)
      throws IOException {
    if (depth > MAX_REFERENCE_DEPTH) {
      throw new IOException("the references of a schema are nested beyond depth=" + depth);
    }
    if (fetched.get(path) instanceof RegistrySchema known) {
      return known;
    }
    SchemaBody body = client.sendRequest(path, null, SchemaBody.class);
    // Some releases of Confluent's registry fail on this format for any other type.
    if (Objects.equals(body.schemaType(), "PROTOBUF")) {
      String query = (path.contains("?") ? "&" : "?") + "format=serialized";
      body = client.sendRequest(path + query, null, SchemaBody.class);
    }
    var references = new ArrayList<RegistrySchema.Reference>();
    for (ReferenceBody reference :
        Objects.requireNonNullElse(body.references(), List.<ReferenceBody>of())) {
      // An id outlasts the soft deletion of its own subject, and of those that it refers to.
      String versionPath =
          "/subjects/%s/versions/%d?deleted=true"
              .formatted(encodeSegment(reference.subject()), reference.version());
      references.add(
          new RegistrySchema.Reference(
              reference.name(), reference.subject(), fetchSchema(versionPath, fetched, depth + 1)));
    }
    var schema =
        new RegistrySchema(
            Objects.requireNonNullElse(body.schemaType(), "AVRO"), body.schema(), references);
    fetched.put(path, schema);
    return schema;
  }

  /** A reference names a version, which only a lookup returns. */
  private byte[] createBody(RegistrySchema schema, Map<String, Integer> versionsBySubject)
      throws IOException {
    var references = new ArrayList<ReferenceBody>();
    for (RegistrySchema.Reference reference : schema.references()) {
      Integer version = versionsBySubject.get(reference.subject());
      if (version == null) {
        version =
            fetchVersion(reference.subject(), createBody(reference.schema(), versionsBySubject));
        versionsBySubject.put(reference.subject(), version);
      }
      if (version != NO_VERSION) {
        references.add(new ReferenceBody(reference.name(), reference.subject(), version));
      }
    }
    var output = new ByteWriter();
    Json.createEncoder(SchemaBody.class, JsonNaming.UNCHANGED)
        .encodeValue(new SchemaBody(schema.text(), schema.type(), references), output);
    return output.toByteArray();
  }

  /**
   * Returns {@link #NO_VERSION} for a schema that is absent and may not be registered. It can be
   * built into the registry, as {@code google/type/date.proto} is, and then has no reference.
   */
  private int fetchVersion(String subject, byte[] body) throws IOException {
    String path = "/subjects/" + encodeSegment(subject);
    if (registersSchemas) {
      var _ = client.sendRequest(path + "/versions", body, IdBody.class);
    }
    try {
      return client.sendRequest(path, body, VersionBody.class).version();
    } catch (RegistryClient.RefusalException refusal) {
      if (registersSchemas
          || (refusal.errorCode != SUBJECT_NOT_FOUND && refusal.errorCode != SCHEMA_NOT_FOUND)) {
        throw refusal;
      }
      return NO_VERSION;
    }
  }

  private static IdRange parseIdRange(String text) {
    Matcher matcher = ID_RANGE_PATTERN.matcher(text.strip());
    if (matcher.matches()) {
      long firstId = Long.parseLong(matcher.group(1));
      long lastId = matcher.group(2) == null ? firstId : Long.parseLong(matcher.group(2));
      if (firstId <= lastId) {
        return new IdRange(firstId, lastId);
      }
    }
    throw new IllegalArgumentException(
        "parameter %sinvalid-ids has entry=\"%s\", which is no id or range such as 100-200"
            .formatted(PREFIX, text));
  }

  private static URI parseServer(String text) {
    try {
      var uri = new URI(text.strip().replaceAll("/$", ""));
      if (uri.getHost() != null
          && String.valueOf(uri.getScheme()).matches("https?")
          && uri.getUserInfo() == null
          && uri.getQuery() == null) {
        return uri;
      }
    } catch (URISyntaxException _) {
      // Its message would repeat a password.
    }
    throw new IllegalArgumentException(
        "parameter %1$surl must be URLs such as http://registry:8081, separated by commas. Credentials belong in %1$suser-info"
            .formatted(PREFIX));
  }
}
