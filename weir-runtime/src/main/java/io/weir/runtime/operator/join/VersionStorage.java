package io.weir.runtime.operator.join;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.runtime.operator.keyed.DerivedKey;
import io.weir.runtime.record.Times;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of version histories. Each segment is a list of versions in order of arrival. A
 * key's first segment starts at {@link #FIRST_START}; an index lists the starts of any others.
 */
final class VersionStorage {
  static final long FIRST_START = Times.UNKNOWN;

  private final StateTable firstSegments;
  private final StateTable laterSegments;
  private final StateTable indexes;
  private final StateTable prunedPositions;
  private final boolean keepsPrunedPositions;
  private final DerivedKey derivedKey = new DerivedKey();
  private ByteWriter buffer = new ByteWriter();

  VersionStorage(KeyedStore store, boolean keepsPrunedPositions) {
    this.keepsPrunedPositions = keepsPrunedPositions;
    firstSegments = store.getTable("versions", Integer.MAX_VALUE);
    laterSegments = store.getTable("version-segments", Integer.MAX_VALUE);
    indexes = store.getTable("version-indexes", Integer.MAX_VALUE);
    prunedPositions = store.getTable("pruned-version-positions", KeyedStore.NO_LIST);
  }

  /** Returns the starts of the key's segments in ascending order. */
  long[] readIndex(StateKey key) {
    buffer.setPosition(0);
    if (!indexes.getValue(0, key, buffer)) {
      return new long[] {FIRST_START};
    }
    LongStream.Builder starts = LongStream.builder().add(FIRST_START);
    visitElements(element -> starts.add(element.readLong()));
    return starts.build().sorted().toArray();
  }

  void appendStart(StateKey key, long start) {
    buffer.setPosition(0);
    buffer.writeLong(start);
    indexes.appendElement(0, key, buffer.getArray(), 0, buffer.getPosition());
  }

  void removeIndex(StateKey key) {
    indexes.removeEntry(0, key);
  }

  VersionSegment readSegment(StateKey key, long start) {
    var segment = new VersionSegment();
    buffer.setPosition(0);
    selectTable(start).getValue(0, deriveKey(key, start), buffer);
    visitElements(element -> segment.addVersion(Version.readFrom(element)));
    buffer = ScratchBuffers.recycleBuffer(buffer);
    return segment;
  }

  void appendVersion(StateKey key, long start, Version version) {
    buffer.setPosition(0);
    version.writeTo(buffer);
    selectTable(start)
        .appendElement(0, deriveKey(key, start), buffer.getArray(), 0, buffer.getPosition());
    buffer = ScratchBuffers.recycleBuffer(buffer);
  }

  void removeSegment(StateKey key, long start) {
    selectTable(start).removeEntry(0, deriveKey(key, start));
  }

  boolean keepsPrunedPositions() {
    return keepsPrunedPositions;
  }

  /** Stores the log time and offset of the last pruned version of a key and an origin. */
  void writePrunedPosition(StateKey key, Version version) {
    buffer.setPosition(0);
    buffer.writeLong(version.logTime);
    buffer.writeLong(version.offset);
    prunedPositions.putValue(
        0, deriveKey(key, version.origin), buffer.getArray(), 0, buffer.getPosition());
  }

  /** Returns the version of {@link #writePrunedPosition} without its value, or null. */
  @Nullable Version readPrunedPosition(StateKey key, int origin) {
    buffer.setPosition(0);
    if (!prunedPositions.getValue(0, deriveKey(key, origin), buffer)) {
      return null;
    }
    ByteReader reader = new ByteReader().wrapRange(buffer.getArray(), 0, buffer.getPosition());
    return new Version(reader.readLong(), origin, reader.readLong(), reader);
  }

  /** Visits each key at least once. {@code visitor} must not write. */
  void visitKeys(Consumer<StateKey> visitor) {
    for (StateTable table : List.of(firstSegments, indexes)) {
      EntryCursor cursor = table.openCursor(0, null);
      for (Entry entry = cursor.readEntry(); entry != null; entry = cursor.readEntry()) {
        visitor.accept(entry.key);
      }
    }
  }

  private StateTable selectTable(long start) {
    return start == FIRST_START ? firstSegments : laterSegments;
  }

  private StateKey deriveKey(StateKey key, long suffix) {
    if (suffix == FIRST_START) {
      return key;
    }
    derivedKey.startKey(key).writeLong(suffix);
    return derivedKey.finishKey();
  }

  private void visitElements(Consumer<ByteReader> visitor) {
    var reader = new ByteReader();
    for (int position = 0; position < buffer.getPosition(); ) {
      int length =
          reader
              .wrapRange(buffer.getArray(), position, buffer.getPosition() - position)
              .readVarInt();
      position = reader.getPosition() + length;
      visitor.accept(reader.wrapRange(buffer.getArray(), position - length, length));
    }
  }
}
