package io.weir.connector.kafka.client;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.weir.api.io.ByteWriter;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Writes zstd frames between arrays. Kafka's stream allocates and clears a native context for each,
 * and copies its input twice. Thread-safe.
 */
final class ZstdFrames {
  /** Level 1 halves the size of LZ4 on JSON records, and higher levels gain nothing there. */
  static final int LEVEL = 1;

  /**
   * A match table that fits the L1 cache prefers recent records. On JSON records it takes 10 to 22%
   * less time than that of the level, for about the same size. See journal/close-cost.md.
   */
  private static final int HASH_LOG = 12;

  private static final int MIN_MATCH_BYTES = 7;

  /** One for each thread that has compressed at the same time. Each holds less than 1 MiB. */
  private static final Deque<ZstdCompressCtx> IDLE_CONTEXTS = new ConcurrentLinkedDeque<>();

  private ZstdFrames() {}

  /** Appends one frame with the bytes of {@code input} from {@code start} to {@code end}. */
  static void writeFrame(byte[] input, int start, int end, ByteWriter output) {
    int maxLength = Math.toIntExact(Zstd.compressBound(end - start));
    byte[] array = output.reserveBytes(maxLength);
    ZstdCompressCtx idle = IDLE_CONTEXTS.pollFirst();
    ZstdCompressCtx context = idle == null ? createContext() : idle;
    try {
      int position = output.getPosition();
      output.setPosition(
          position
              + context.compressByteArray(array, position, maxLength, input, start, end - start));
    } finally {
      IDLE_CONTEXTS.addFirst(context);
    }
  }

  private static ZstdCompressCtx createContext() {
    return new ZstdCompressCtx().setLevel(LEVEL).setHashLog(HASH_LOG).setMinMatch(MIN_MATCH_BYTES);
  }
}
