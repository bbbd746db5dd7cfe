package io.weir.api.io;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A decoder whose values refer to schemas on a server. A Kafka source waits for each schema without
 * blocking its task. For any other caller, {@link #decodeValue} blocks, and throws an
 * UncheckedIOException if the server does not answer.
 */
public interface SchemaDecoder<T> extends Decoder<T> {
  /**
   * Returns null if {@link #decodeValue} can decode or reject the value without a request.
   * Otherwise starts that request and returns its future, after which the caller asks again. The
   * future fails if the server cannot answer now. Does not block.
   */
  @Nullable CompletableFuture<?> requestSchema(byte[] array, int offset, int length);
}
