package io.weir.format.registry;

import io.weir.api.connector.ServerIdProvider;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Encoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes the format that {@link RegistryDecoder} reads. A Kafka sink has the schema registered when
 * its job is planned, and the job stores the id, so its tasks need no registry. For any other
 * caller, the first value blocks for that request.
 */
public final class RegistryEncoder<T> implements Encoder<T>, ServerIdProvider {
  /** What precedes each payload. {@code prefix} is null if the format has none. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Header(int schemaId, byte @Nullable [] prefix) {}

  private final SchemaRegistry registry;
  private final String subject;
  private final RegistrySchema schema;
  private final Encoder<? super T> payloadEncoder;
  private final @Nullable Function<Optional<RegistrySchema>, byte[]> prefixFunction;
  private final String address;
  private final String prefixAddress;

  /** A race only repeats a request. */
  private @Nullable Header header;

  public RegistryEncoder(
      SchemaRegistry registry,
      String subject,
      RegistrySchema schema,
      Encoder<? super T> payloadEncoder) {
    this(registry, subject, schema, "", null, payloadEncoder);
  }

  /**
   * Creates an encoder whose payloads have a prefix, which the job stores with the id.
   *
   * @param prefixName distinguishes the prefixes of one schema
   * @param prefixFunction takes the schema as the registry has it, which can differ from {@code
   *     schema} after a normalization, or none if the registry refuses to return it
   */
  public RegistryEncoder(
      SchemaRegistry registry,
      String subject,
      RegistrySchema schema,
      String prefixName,
      @Nullable Function<Optional<RegistrySchema>, byte[]> prefixFunction,
      Encoder<? super T> payloadEncoder) {
    this.registry = registry;
    this.subject = subject;
    this.schema = schema;
    this.payloadEncoder = payloadEncoder;
    this.prefixFunction = prefixFunction;
    address = registry.formatAddress(subject, schema);
    prefixAddress = address + ":" + prefixName;
    String id = registry.findStoredId(address);
    String prefix = registry.findStoredId(prefixAddress);
    if (id != null && (prefix != null || prefixFunction == null)) {
      header =
          new Header(Integer.parseInt(id), prefix == null ? null : HexFormat.of().parseHex(prefix));
    }
  }

  @Override
  public void encodeValue(T value, ByteWriter output) {
    Header current = header == null ? fetchHeader() : header;
    output.writeByte(0);
    output.writeInt(Integer.reverseBytes(current.schemaId));
    if (current.prefix != null) {
      output.writeBytes(current.prefix);
    }
    payloadEncoder.encodeValue(value, output);
  }

  /** Keeps a stored id while the registry is unavailable, and otherwise refuses the job. */
  @Override
  public Map<String, String> fetchServerIds() {
    Header current = header;
    try {
      current = fetchHeader();
    } catch (UncheckedIOException exception) {
      if (current == null || exception.getCause() instanceof RegistryClient.RefusalException) {
        throw exception;
      }
    }
    String id = Integer.toString(current.schemaId);
    return current.prefix == null
        ? Map.of(address, id)
        : Map.of(address, id, prefixAddress, HexFormat.of().formatHex(current.prefix));
  }

  /** A producer's credentials may permit no read. */
  private Optional<RegistrySchema> fetchRegisteredSchema(int id) throws IOException {
    try {
      return Optional.of(registry.fetchSchema(id));
    } catch (RegistryClient.RefusalException _) {
      return Optional.empty();
    }
  }

  private Header fetchHeader() {
    try {
      int id = registry.fetchId(subject, schema);
      var fetched =
          new Header(
              id, prefixFunction == null ? null : prefixFunction.apply(fetchRegisteredSchema(id)));
      header = fetched;
      return fetched;
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "no id for the schema of subject=" + subject + ": " + exception.getMessage(), exception);
    }
  }
}
