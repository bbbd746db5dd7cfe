package io.weir.connector.kafka.client;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.apache.kafka.common.memory.MemoryPool;

/**
 * Reuses the buffers of large fetch responses, which the JVM would otherwise zero for each fetch,
 * and copy in each collection. It never refuses a request, and a buffer need not be released.
 */
public final class ResponseBuffers implements MemoryPool {
  private static final int MAX_FREE_COUNT = 2;

  /** Covers the fields around the records of a response. */
  private static final int HEADER_BYTES = 4096;

  private final Queue<byte[]> free = new ArrayBlockingQueue<>(MAX_FREE_COUNT);
  private volatile int bufferBytes;

  /** Sizes the buffers for responses with up to {@code fetchBytes} of records. */
  public void setFetchBytes(int fetchBytes) {
    bufferBytes = fetchBytes + HEADER_BYTES;
  }

  @Override
  public ByteBuffer tryAllocate(int sizeBytes) {
    int capacity = bufferBytes;
    if (sizeBytes > capacity || sizeBytes < capacity / 4 * 3) {
      return ByteBuffer.allocate(sizeBytes);
    }
    byte[] array = free.poll();
    return ByteBuffer.wrap(array == null || array.length != capacity ? new byte[capacity] : array)
        .slice(0, sizeBytes);
  }

  /** Takes back the array of {@code buffer}, of which no view may be read afterwards. */
  @Override
  @SuppressWarnings("ByteBufferBackingArray")
  public void release(ByteBuffer buffer) {
    if (buffer.array().length == bufferBytes) {
      free.offer(buffer.array());
    }
  }

  @Override
  public long size() {
    return Long.MAX_VALUE;
  }

  @Override
  public long availableMemory() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isOutOfMemory() {
    return false;
  }
}
