package io.weir.state.memory;

import io.weir.api.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An immutable off-heap copy of bytes that their owner can compute again. Such copies use the
 * quarter of the state memory above the pressure threshold, so they evict no table.
 */
public final class TransientBytes {
  private final NativeMemory memory;
  private final int length;
  private long address;

  private TransientBytes(NativeMemory memory, ByteWriter source) {
    this.memory = memory;
    length = source.getPosition();
    address = memory.allocateBytes(length);
    NativeMemory.writeBytes(source.getArray(), 0, length, address);
  }

  /** Returns a copy of the nonempty {@code source}, or null if {@code memory} lacks the space. */
  public static @Nullable TransientBytes tryCopy(NativeMemory memory, ByteWriter source) {
    return memory.tryReserveTransientBytes(source.getPosition())
        ? new TransientBytes(memory, source)
        : null;
  }

  /** Appends the bytes to {@code output}. */
  public void readBytes(ByteWriter output) {
    if (address == 0) {
      throw new IllegalStateException("transient bytes of length=" + length + " are released");
    }
    NativeMemory.readBytes(address, length, output);
  }

  /** Frees the memory. Further calls do nothing. */
  public void releaseBytes() {
    if (address != 0) {
      memory.freeBytes(address, length);
      memory.releaseTransientBytes(length);
      address = 0;
    }
  }
}
