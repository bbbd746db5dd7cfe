package io.weir.runtime.operator.join;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.runtime.record.ResultPath;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One version of a key, with its position in the input. One without a value deletes the key. */
final class Version {
  private static final int OVERHEAD_BYTES = 64;

  /** Takes the origin's position in the stored form of a reference. No origin has this value. */
  private static final int REFERENCE_TAG = Integer.MIN_VALUE;

  /** Precedes a result path, which the origin or {@link #REFERENCE_TAG} follows. */
  private static final int PATH_TAG = Integer.MIN_VALUE + 1;

  private static final byte[] NO_BYTES = {};

  final long logTime;
  final int origin;
  final long offset;
  final ResultPath path;
  private final byte[] encodedValue;

  /** The length of a value that is stored outside the segment, or 0. */
  private final int referencedLength;

  private @Nullable Object value;

  /** Copies the remaining bytes of {@code input} as the value. */
  Version(long logTime, int origin, long offset, ByteReader input) {
    this(logTime, origin, offset, ResultPath.EMPTY, input);
  }

  Version(long logTime, int origin, long offset, ResultPath path, ByteReader input) {
    this(
        logTime,
        origin,
        offset,
        path,
        Arrays.copyOfRange(
            input.getArray(), input.getPosition(), input.getPosition() + input.getRemaining()),
        0);
  }

  private Version(
      long logTime,
      int origin,
      long offset,
      ResultPath path,
      byte[] encodedValue,
      int referencedLength) {
    this.logTime = logTime;
    this.origin = origin;
    this.offset = offset;
    this.path = path;
    this.encodedValue = encodedValue;
    this.referencedLength = referencedLength;
  }

  static Version readFrom(ByteReader element) {
    long logTime = element.readLong();
    int origin = element.readInt();
    ResultPath path = ResultPath.EMPTY;
    if (origin == PATH_TAG) {
      path = ResultPath.readFrom(element);
      origin = element.readInt();
    }
    if (origin != REFERENCE_TAG) {
      return new Version(logTime, origin, element.readLong(), path, element);
    }
    int referencedLength = element.readInt();
    return new Version(
        logTime, element.readInt(), element.readLong(), path, NO_BYTES, referencedLength);
  }

  void writeTo(ByteWriter element) {
    element.writeLong(logTime);
    if (!path.isEmpty()) {
      element.writeInt(PATH_TAG);
      path.writeTo(element);
    }
    if (isReference()) {
      element.writeInt(REFERENCE_TAG);
      element.writeInt(referencedLength);
    }
    element.writeInt(origin);
    element.writeLong(offset);
    element.writeBytes(encodedValue);
  }

  /** This version must not be a reference. */
  Version withLogTime(long time) {
    return new Version(time, origin, offset, path, new ByteReader(encodedValue));
  }

  /** Returns the version that this reference stands for, without a copy of {@code encoded}. */
  Version withValue(byte[] encoded) {
    return new Version(logTime, origin, offset, path, encoded, 0);
  }

  Version toReference() {
    return new Version(logTime, origin, offset, path, NO_BYTES, encodedValue.length);
  }

  /** Compares this version with one of the same log time and origin. */
  boolean isBefore(Version other) {
    return offset != other.offset ? offset < other.offset : path.compareTo(other.path) < 0;
  }

  boolean isReference() {
    return referencedLength > 0;
  }

  boolean isDeletion() {
    return encodedValue.length == 0 && !isReference();
  }

  /** {@code resolver} returns a reference's version with its value. */
  @Nullable Object getValue(Codec<Object> codec, UnaryOperator<Version> resolver) {
    if (value == null && !isDeletion()) {
      value = codec.fromBytes(resolver.apply(this).encodedValue);
    }
    return value;
  }

  byte[] getEncodedValue() {
    return encodedValue;
  }

  /** Returns 0 for a reference. */
  int getEncodedLength() {
    return encodedValue.length;
  }

  /** Returns 0 unless this is a reference. */
  int getReferencedLength() {
    return referencedLength;
  }

  long estimateHeapBytes() {
    return OVERHEAD_BYTES
        + path.estimateHeapBytes()
        + encodedValue.length
        + (value == null ? 0 : estimateValueBytes());
  }

  long estimateValueBytes() {
    return OVERHEAD_BYTES + 2L * (encodedValue.length + referencedLength);
  }
}
