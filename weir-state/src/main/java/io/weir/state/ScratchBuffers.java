package io.weir.state;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;

/** Keeps the reusable buffers of a task from retaining the size of its largest value. */
public final class ScratchBuffers {
  private static final int MAX_RETAINED_BYTES = 32 * 1024;

  private ScratchBuffers() {}

  /** Returns {@code buffer}, whose content is no longer needed, or a new one if it is large. */
  public static ByteWriter recycleBuffer(ByteWriter buffer) {
    return buffer.getArray().length > MAX_RETAINED_BYTES ? buffer.createEmptyCopy() : buffer;
  }

  /** Detaches {@code reader}, whose range is no longer needed, from a large array. */
  public static void releaseArray(ByteReader reader) {
    if (reader.getArray().length > MAX_RETAINED_BYTES) {
      reader.wrapRange(new byte[0], 0, 0);
    }
  }
}
