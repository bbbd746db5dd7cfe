package io.weir.runtime.operator.window;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.keyed.StateTable;
import java.util.function.Function;

/** The records of one port in keyed state, as lists whose elements are a timestamp and a value. */
public final class RecordLists {
  /** Receives one element. {@code value} is valid only during the call. */
  @FunctionalInterface
  public interface Visitor {
    void visitRecord(long timestamp, ByteReader value);
  }

  public final PaneTable table;
  public final Codec<Object> codec;
  private ByteWriter element = new ByteWriter();
  private final ByteReader valueReader = new ByteReader();

  public RecordLists(KeyedSetup setup, int port, Function<String, PaneTable> tableFactory) {
    table = tableFactory.apply("records-" + port);
    codec = setup.createValueCodec(port);
  }

  /** Appends the remaining bytes of {@code value}, without consuming them. */
  public void appendRecord(long namespace, StateKey key, long timestamp, ByteReader value) {
    encodeElement(timestamp, value);
    table.appendElement(namespace, key, element.getArray(), 0, element.getPosition());
    element = ScratchBuffers.recycleBuffer(element);
  }

  /** Like the other {@code appendRecord}, for a list in {@code target}. */
  void appendRecord(
      StateTable target, long namespace, StateKey key, long timestamp, ByteReader value) {
    encodeElement(timestamp, value);
    target.appendElement(namespace, key, element.getArray(), 0, element.getPosition());
    element = ScratchBuffers.recycleBuffer(element);
  }

  private void encodeElement(long timestamp, ByteReader value) {
    element.setPosition(0);
    element.writeLong(timestamp);
    element.writeBytes(value.getArray(), value.getPosition(), value.getRemaining());
  }

  /** Passes each element of {@code list}, a value of the table, to {@code visitor}. */
  public void visitRecords(ByteReader list, Visitor visitor) {
    while (list.getRemaining() > 0) {
      int valueLength = list.readVarInt() - Long.BYTES;
      long timestamp = list.readLong();
      visitor.visitRecord(
          timestamp,
          valueReader.wrapRange(list.getArray(), list.skipBytes(valueLength), valueLength));
    }
    ScratchBuffers.releaseArray(valueReader);
  }
}
