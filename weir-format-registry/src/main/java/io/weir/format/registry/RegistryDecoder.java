package io.weir.format.registry;

import io.weir.api.io.Bytes;
import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.api.io.SchemaDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decodes Confluent's wire format: a zero byte, a schema id of four big-endian bytes, and a
 * payload. It fetches each schema once, unless its {@link SchemaBudget} is full. An id means
 * nothing in another registry at the same address, so no result outlives the decoder. An unknown id
 * is a failed request and no malformed value, since the registry may lag behind its registration.
 */
public final class RegistryDecoder<T> implements SchemaDecoder<T> {
  static final int HEADER_BYTES = 5;

  /** {@code header} is the first five bytes of a value. */
  private record Entry<T>(long header, Decoder<T> decoder) {}

  private final SchemaRegistry registry;
  private final String schemaType;
  private final Function<RegistrySchema, Decoder<T>> compiler;
  private final Map<Integer, CompletableFuture<Decoder<T>>> decodersById =
      new ConcurrentHashMap<>();
  private final SchemaBudget budget;

  /** The known schema of the last value. An entry is immutable, so a race only causes a lookup. */
  private Entry<T> last = new Entry<>(-1, createRejector("no schema"));

  /**
   * @param compiler returns the decoder of the payloads of a schema of {@code schemaType}. If it
   *     throws an UncheckedIOException, the registry's answer is faulty and is requested again.
   *     After any other unchecked exception, the payloads are malformed.
   */
  public RegistryDecoder(
      SchemaRegistry registry, String schemaType, Function<RegistrySchema, Decoder<T>> compiler) {
    this(registry, schemaType, compiler, Runtime.getRuntime().maxMemory() / 16);
  }

  RegistryDecoder(
      SchemaRegistry registry,
      String schemaType,
      Function<RegistrySchema, Decoder<T>> compiler,
      long maxCacheBytes) {
    budget = new SchemaBudget(maxCacheBytes);
    this.registry = registry;
    this.schemaType = schemaType;
    this.compiler = compiler;
  }

  @Override
  public @Nullable CompletableFuture<?> requestSchema(byte[] array, int offset, int length) {
    if (length < HEADER_BYTES
        || readHeader(array, offset) == last.header
        || array[offset] != 0
        || registry.isInvalidId(readId(array, offset))) {
      return null;
    }
    CompletableFuture<?> request = requestDecoder(readId(array, offset));
    return request.state() == CompletableFuture.State.SUCCESS ? null : request;
  }

  @Override
  public T decodeValue(byte[] array, int offset, int length) throws MalformedRecordException {
    Entry<T> entry = last;
    Decoder<T> decoder =
        length >= HEADER_BYTES && readHeader(array, offset) == entry.header
            ? entry.decoder
            : selectDecoder(array, offset, length);
    return decoder.decodeValue(array, offset + HEADER_BYTES, length - HEADER_BYTES);
  }

  private Decoder<T> selectDecoder(byte[] array, int offset, int length)
      throws MalformedRecordException {
    if (length < HEADER_BYTES || array[offset] != 0) {
      throw new MalformedRecordException(
          "it does not start with the zero byte and the schema id of a schema registry's format");
    }
    int id = readId(array, offset);
    if (registry.isInvalidId(id)) {
      throw new MalformedRecordException("schemaId=" + id + " is invalid");
    }
    try {
      Decoder<T> decoder = requestDecoder(id).join();
      last = new Entry<>(readHeader(array, offset), decoder);
      return decoder;
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof IOException cause
          ? new UncheckedIOException(cause.getMessage(), cause)
          : exception;
    }
  }

  /** Repeats a request that has failed. */
  private CompletableFuture<Decoder<T>> requestDecoder(int id) {
    CompletableFuture<Decoder<T>> known = decodersById.get(id);
    if (known != null && !known.isCompletedExceptionally()) {
      return known;
    }
    var request = new CompletableFuture<Decoder<T>>();
    decodersById.put(id, request);
    Thread.startVirtualThread(
        () -> {
          try {
            request.complete(fetchDecoder(id));
          } catch (IOException | RuntimeException | Error failure) {
            request.completeExceptionally(failure);
          }
        });
    return request;
  }

  private Decoder<T> fetchDecoder(int id) throws IOException {
    RegistrySchema schema = registry.fetchSchema(id);
    Decoder<T> decoder = compileSchema(id, schema);
    budget.addSchema(id, schema).forEach(decodersById::remove);
    return decoder;
  }

  private Decoder<T> compileSchema(int id, RegistrySchema schema) throws IOException {
    if (!schema.type().equals(schemaType)) {
      return createRejector(
          "schemaId=%d has schemaType=%s, and not %s".formatted(id, schema.type(), schemaType));
    }
    try {
      return compiler.apply(schema);
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    } catch (RuntimeException exception) {
      return createRejector("schemaId=" + id + " cannot be read: " + exception.getMessage());
    }
  }

  private static <T> Decoder<T> createRejector(String message) {
    return (_, _, _) -> {
      throw new MalformedRecordException(message);
    };
  }

  private static long readHeader(byte[] array, int offset) {
    return Integer.toUnsignedLong(Bytes.getInt(array, offset + 1)) << 8 | (array[offset] & 0xFF);
  }

  private static int readId(byte[] array, int offset) {
    return Integer.reverseBytes(Bytes.getInt(array, offset + 1));
  }
}
