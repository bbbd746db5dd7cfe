package io.weir.runtime.operator.join;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One version of a key, with its position in the input. One without a value deletes the key. */
final class Version {
  private static final int OVERHEAD_BYTES = 64;

  final long logTime;
  final int origin;
  final long offset;
  private final byte[] encodedValue;
  private @Nullable Object value;

  /** Copies the remaining bytes of {@code input} as the value. */
  Version(long logTime, int origin, long offset, ByteReader input) {
    this.logTime = logTime;
    this.origin = origin;
    this.offset = offset;
    this.encodedValue =
        Arrays.copyOfRange(
            input.getArray(), input.getPosition(), input.getPosition() + input.getRemaining());
  }

  static Version readFrom(ByteReader element) {
    return new Version(element.readLong(), element.readInt(), element.readLong(), element);
  }

  void writeTo(ByteWriter element) {
    element.writeLong(logTime);
    element.writeInt(origin);
    element.writeLong(offset);
    element.writeBytes(encodedValue);
  }

  Version withLogTime(long time) {
    return new Version(time, origin, offset, new ByteReader(encodedValue));
  }

  boolean isDeletion() {
    return encodedValue.length == 0;
  }

  @Nullable Object getValue(Codec<Object> codec) {
    if (value == null && !isDeletion()) {
      value = codec.fromBytes(encodedValue);
    }
    return value;
  }

  int getEncodedLength() {
    return encodedValue.length;
  }

  long estimateHeapBytes() {
    return OVERHEAD_BYTES + encodedValue.length + (value == null ? 0 : estimateValueBytes());
  }

  long estimateValueBytes() {
    return OVERHEAD_BYTES + 2L * encodedValue.length;
  }
}
