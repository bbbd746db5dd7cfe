package io.weir.runtime.operator.keyed;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.state.StateKey;
import io.weir.state.memory.Entry;

/**
 * The writes of one call of a keyed function to its key's values and lists, which the store has not
 * seen. Each has this form:
 *
 * <pre>byte kind, varint stateIndex, varint or long namespace, varint length, bytes</pre>
 */
public final class DeferredWrites {
  /** In a write's kind, it marks a namespace that is no varint. */
  private static final int LONG_NAMESPACE_FLAG = 0x40;

  /** A write whose bytes are a range of the array that it was read from. */
  private record Write(int kind, int stateIndex, long namespace, int offset, int length) {
    static Write readFrom(ByteReader input) {
      int header = input.readByte();
      int kind = header & ~LONG_NAMESPACE_FLAG;
      int stateIndex = input.readVarInt();
      long namespace = header == kind ? input.readVarInt() : input.readLong();
      int length = input.readVarInt();
      return new Write(kind, stateIndex, namespace, input.skipBytes(length), length);
    }
  }

  private final ByteWriter log = new ByteWriter();
  private final ByteReader reader = new ByteReader();
  private final int maxBytes;

  /** A write throws once those of the call exceed {@code maxBytes}. */
  public DeferredWrites(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns false if a write has been refused. */
  public boolean isComplete() {
    return log.getPosition() <= maxBytes;
  }

  /** Appends the writes to {@code output} after their length, and starts the next call. */
  public void finishCall(ByteWriter output) {
    output.writeVarInt(log.getPosition());
    output.writeBytes(log.getArray(), 0, log.getPosition());
    clearWrites();
  }

  public void clearWrites() {
    log.setPosition(0);
  }

  boolean hasWrites() {
    return log.getPosition() > 0;
  }

  /** {@code kind} is one of {@link Entry}. */
  void addWrite(int kind, int stateIndex, long namespace, ByteWriter value) {
    if (!isComplete()) {
      throw new IllegalStateException("the deferred writes of a call exceed maxBytes=" + maxBytes);
    }
    boolean isLong = namespace >>> (Integer.SIZE - 1) != 0;
    log.writeByte(isLong ? kind | LONG_NAMESPACE_FLAG : kind);
    log.writeVarInt(stateIndex);
    if (isLong) {
      log.writeLong(namespace);
    } else {
      log.writeVarInt((int) namespace);
    }
    log.writeVarInt(value.getPosition());
    log.writeBytes(value.getArray(), 0, value.getPosition());
  }

  /**
   * Applies the call's writes of one entry to its stored {@code value}, without a list's maximum
   * length. Returns true if the entry then exists.
   */
  boolean overlayValue(int stateIndex, long namespace, boolean isStored, ByteWriter value) {
    boolean exists = isStored;
    for (reader.wrapRange(log.getArray(), 0, log.getPosition()); reader.getRemaining() > 0; ) {
      Write write = Write.readFrom(reader);
      if (write.stateIndex == stateIndex && write.namespace == namespace) {
        exists = write.kind != Entry.DELETE;
        if (write.kind == Entry.APPEND) {
          value.writeVarInt(write.length);
        } else {
          value.setPosition(0);
        }
        value.writeBytes(log.getArray(), write.offset, write.length);
      }
    }
    return exists;
  }

  /**
   * Writes to the store what one {@link #finishCall} has written, which is all of {@code input}.
   */
  static void applyCall(ByteReader input, StateKey key, StateAccess<?>[] accesses) {
    var _ = input.readVarInt();
    while (input.getRemaining() > 0) {
      Write write = Write.readFrom(input);
      accesses[write.stateIndex].writeEntry(
          write.kind, write.namespace, key, input.getArray(), write.offset, write.length);
    }
  }
}
