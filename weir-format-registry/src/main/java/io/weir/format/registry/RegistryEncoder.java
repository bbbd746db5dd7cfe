package io.weir.format.registry;

import io.weir.api.connector.ServerIdProvider;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Encoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/**
 * Writes the format that {@link RegistryDecoder} reads. A Kafka sink has the schema registered when
 * its job is planned, and the job stores the id, so its tasks need no registry. For any other
 * caller, the first value blocks for that request.
 */
public final class RegistryEncoder<T> implements Encoder<T>, ServerIdProvider {
  private static final int UNKNOWN_ID = -1;

  private final SchemaRegistry registry;
  private final String subject;
  private final RegistrySchema schema;
  private final Encoder<? super T> payloadEncoder;
  private final String address;

  /** A race only repeats a request. */
  private int schemaId;

  public RegistryEncoder(
      SchemaRegistry registry,
      String subject,
      RegistrySchema schema,
      Encoder<? super T> payloadEncoder) {
    this.registry = registry;
    this.subject = subject;
    this.schema = schema;
    this.payloadEncoder = payloadEncoder;
    address = registry.formatAddress(subject, schema);
    schemaId =
        registry.findStoredId(address) instanceof String id ? Integer.parseInt(id) : UNKNOWN_ID;
  }

  @Override
  public void encodeValue(T value, ByteWriter output) {
    if (schemaId == UNKNOWN_ID) {
      fetchId();
    }
    output.writeByte(0);
    output.writeInt(Integer.reverseBytes(schemaId));
    payloadEncoder.encodeValue(value, output);
  }

  /** Keeps a stored id while the registry is unavailable, and otherwise refuses the job. */
  @Override
  public Map<String, String> fetchServerIds() {
    try {
      fetchId();
    } catch (UncheckedIOException exception) {
      if (schemaId == UNKNOWN_ID
          || exception.getCause() instanceof RegistryClient.RefusalException) {
        throw exception;
      }
    }
    return Map.of(address, Integer.toString(schemaId));
  }

  private void fetchId() {
    try {
      schemaId = registry.fetchId(subject, schema);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "no id for the schema of subject=" + subject + ": " + exception.getMessage(), exception);
    }
  }
}
