package io.weir.runtime.operator.window;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.runtime.operator.OutputCapture;
import io.weir.state.StateKey;
import io.weir.state.file.StoredKey;
import io.weir.state.memory.TransientBytes;

/** Reads the calls of a {@link Segment}. */
final class CallReader {
  final StateKey key = new StateKey();

  /** The deferred writes of the current call, after their length. */
  final ByteReader writes = new ByteReader();

  private final ByteWriter buffer = new ByteWriter();
  private final ByteReader input = new ByteReader();
  private int callStart;
  private int target;

  /** Writes the start of a call, which its deferred writes must follow. */
  static void writeHeader(StateKey key, int target, ByteWriter output) {
    output.writeLong(key.hash);
    output.writeVarInt(key.length);
    output.writeBytes(key.array, key.offset, key.length);
    output.writeVarInt(target - OutputCapture.SEVERAL_TARGETS);
  }

  /** Returns the key of the call at {@code start} of {@code calls}. */
  static StoredKey copyKey(ByteWriter calls, int start) {
    var key = new StateKey();
    readKey(new ByteReader().wrapRange(calls.getArray(), start, calls.getPosition() - start), key);
    return StoredKey.copyKey(key);
  }

  /** Copies {@code calls} to the heap, frees them, and moves to before the first. */
  void takeCalls(TransientBytes calls) {
    buffer.setPosition(0);
    calls.readBytes(buffer);
    calls.releaseBytes();
    rewindCalls();
  }

  void rewindCalls() {
    input.wrapRange(buffer.getArray(), 0, buffer.getPosition());
  }

  /** Moves to the next call, if there is one. */
  boolean advance() {
    if (input.getRemaining() == 0) {
      return false;
    }
    callStart = input.getPosition();
    readKey(input, key);
    target = input.readVarInt() + OutputCapture.SEVERAL_TARGETS;
    int writesStart = input.getPosition();
    input.skipBytes(input.readVarInt());
    writes.wrapRange(input.getArray(), writesStart, input.getPosition() - writesStart);
    return true;
  }

  /** Returns where the results of the current call have gone: see {@link OutputCapture}. */
  int getTarget() {
    return target;
  }

  void copyCall(ByteWriter output) {
    output.writeBytes(input.getArray(), callStart, input.getPosition() - callStart);
  }

  private static void readKey(ByteReader input, StateKey key) {
    long hash = input.readLong();
    int length = input.readVarInt();
    key.wrapRange(hash, input.getArray(), input.skipBytes(length), length);
  }
}
