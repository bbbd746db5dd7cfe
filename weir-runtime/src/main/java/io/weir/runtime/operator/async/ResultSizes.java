package io.weir.runtime.operator.async;

import io.weir.api.io.ByteWriter;
import io.weir.codec.Codecs;
import io.weir.state.ScratchBuffers;
import java.util.HashSet;
import java.util.Set;

/** Measures results by their encoding. */
final class ResultSizes {
  static final int UNKNOWN = -1;

  /** A result needs no codec unless it passes an edge. */
  private final Set<Class<?>> unsupportedTypes = new HashSet<>();

  private ByteWriter buffer = new ByteWriter();

  /** Returns the encoded size of {@code result}, or {@link #UNKNOWN}. */
  @SuppressWarnings("unchecked")
  int measureResult(Object result) {
    var type = (Class<Object>) result.getClass();
    if (unsupportedTypes.contains(type)) {
      return UNKNOWN;
    }
    try {
      buffer.setPosition(0);
      Codecs.forType(type).writeValue(result, buffer);
      return buffer.getPosition();
    } catch (RuntimeException _) {
      unsupportedTypes.add(type);
      return UNKNOWN;
    } finally {
      buffer = ScratchBuffers.recycleBuffer(buffer);
    }
  }
}
