package io.weir.runtime.operator.join;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.runtime.channel.LargeValueBudget;
import io.weir.runtime.operator.keyed.DerivedKey;
import io.weir.runtime.record.Times;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.file.StoredKey;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of version histories. Each segment is a list of versions in order of arrival. A
 * key's first segment starts at {@link #FIRST_START}; an index lists the starts of any others. A
 * reference is a version whose value is in a separate table, under its key, log time and origin.
 * That table has a large value in parts, so that no delta, flush or read copies more than a part.
 */
final class VersionStorage {
  static final long FIRST_START = Times.UNKNOWN;

  /** Part of the stored format. Earlier releases stored each value as one part. */
  static final int VALUE_PART_BYTES = 256 << 10;

  private static final int KEY_BATCH_BYTES = 256 << 10;
  private static final int KEY_OVERHEAD_BYTES = 64;

  private final StateTable firstSegments;
  private final StateTable laterSegments;
  private final StateTable indexes;
  private final StateTable prunedPositions;
  private final StateTable referencedValues;
  private final int batchBytes;
  private final boolean keepsPrunedPositions;
  private final DerivedKey derivedKey = new DerivedKey();
  private ByteWriter buffer = new ByteWriter();

  /** True while a lookup must tell a deleted key from one whose versions the log has lost. */
  boolean keepsDeletions;

  VersionStorage(KeyedStore store, boolean keepsPrunedPositions) {
    this(
        store,
        keepsPrunedPositions,
        Math.clamp(Runtime.getRuntime().maxMemory() / 32, 1 << 20, 1 << 28));
  }

  /** A segment is read in batches of {@code batchBytes}. */
  VersionStorage(KeyedStore store, boolean keepsPrunedPositions, int batchBytes) {
    this.batchBytes = batchBytes;
    this.keepsPrunedPositions = keepsPrunedPositions;
    firstSegments = store.getTable("versions", Integer.MAX_VALUE);
    laterSegments = store.getTable("version-segments", Integer.MAX_VALUE);
    indexes = store.getTable("version-indexes", Integer.MAX_VALUE);
    prunedPositions = store.getTable("pruned-version-positions", KeyedStore.NO_LIST);
    referencedValues = store.getTable("version-values", KeyedStore.NO_LIST);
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

  /** Rewrites a segment of several batches, as earlier releases stored them, with references. */
  VersionSegment readSegment(StateKey key, long start) {
    List<Version> newest = new ArrayList<>();
    if (readBatch(key, start, 0, batchBytes, newest)
        && readBatch(key, start, newest.size(), 1, new ArrayList<>())) {
      newest.clear();
      return rewriteWithReferences(key, start);
    }
    var segment = new VersionSegment();
    newest.forEach(segment::addVersion);
    return segment;
  }

  /** Reads a segment from its newest element on. {@code converter} makes each value a reference. */
  private VersionSegment scanSegment(StateKey key, long start, UnaryOperator<Version> converter) {
    var segment = new VersionSegment();
    var batch = new ArrayList<Version>();
    boolean isFull = true;
    for (int skippedCount = 0; isFull; skippedCount += batch.size()) {
      batch.clear();
      isFull = readBatch(key, start, skippedCount, batchBytes, batch);
      for (Version version : batch.reversed()) {
        Version later = segment.findCounterpart(version);
        if (later == null || later.isBefore(version)) {
          segment.addVersion(version.getEncodedLength() == 0 ? version : converter.apply(version));
        }
      }
    }
    return segment;
  }

  private VersionSegment rewriteWithReferences(StateKey key, long start) {
    // A replaced version must not overwrite the value of an older element that is a reference.
    VersionSegment current = scanSegment(key, start, Version::toReference);
    var _ =
        scanSegment(
            key,
            start,
            version ->
                !version.isBefore(requireNonNull(current.findCounterpart(version)))
                    ? writeValue(key, version)
                    : version.toReference());
    removeSegment(key, start);
    current.versions.forEach(version -> appendVersion(key, start, version));
    current.storedCount = current.versions.size();
    return current;
  }

  /** Returns the versions of a segment without their values, and writes nothing. */
  List<Version> readPositions(StateKey key, long start) {
    return scanSegment(key, start, Version::toReference).versions;
  }

  /** Stores the value of {@code version} outside its segment, and returns the reference. */
  Version writeValue(StateKey key, Version version) {
    byte[] value = version.getEncodedValue();
    for (int start = 0; start < value.length; start += VALUE_PART_BYTES) {
      referencedValues.putValue(
          0,
          deriveValueKey(key, version, start),
          value,
          start,
          Math.min(VALUE_PART_BYTES, value.length - start));
    }
    return version.toReference();
  }

  /** Returns {@code version} with its value. */
  Version resolveReference(StateKey key, Version version) {
    if (!version.isReference()) {
      return version;
    }
    LargeValueBudget.reserveBytes(version.getReferencedLength());
    var value = new ByteWriter(version.getReferencedLength());
    while (value.getPosition() < version.getReferencedLength()) {
      if (!referencedValues.getValue(0, deriveValueKey(key, version, value.getPosition()), value)) {
        throw new IllegalStateException(
            "the state lacks the value of the version with logTime=%d and origin=%d from byte=%d on"
                .formatted(version.logTime, version.origin, value.getPosition()));
      }
    }
    return version.withValue(value.getArray());
  }

  /** Removes the value of {@code version} if that is a reference. */
  void removeValue(StateKey key, Version version) {
    for (int start = 0; start < version.getReferencedLength(); start += VALUE_PART_BYTES) {
      referencedValues.removeEntry(0, deriveValueKey(key, version, start));
    }
  }

  boolean mayHaveReferences() {
    return referencedValues.getNamespaceCount() > 0;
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
    firstSegments.visitKeys(0, visitor);
    indexes.visitKeys(0, visitor);
  }

  /**
   * Passes each key that matches {@code filter} to {@code action}, after which it must not match.
   * Only {@code action} may write. That ends a cursor, so it takes the keys in batches.
   */
  void updateKeys(Predicate<StateKey> filter, Consumer<StateKey> action) {
    for (StateTable table : List.of(firstSegments, indexes)) {
      var keys = new ArrayList<StateKey>();
      do {
        EntryCursor cursor = table.openPartCursor(0, keys.isEmpty() ? null : keys.getLast(), 1);
        keys.clear();
        long heapBytes = 0;
        while (heapBytes < KEY_BATCH_BYTES && cursor.readEntry() instanceof Entry entry) {
          if ((keys.isEmpty() || Entry.compareKeys(keys.getLast(), entry.key) != 0)
              && filter.test(entry.key)) {
            keys.add(StoredKey.copyKey(entry.key).toStateKey());
            heapBytes += KEY_OVERHEAD_BYTES + entry.key.length;
          }
        }
        keys.forEach(action);
      } while (!keys.isEmpty());
    }
  }

  /** Adds versions to {@code batch}, oldest first. Returns true if they reach {@code sizeBytes}. */
  private boolean readBatch(
      StateKey key, long start, int skippedCount, int sizeBytes, List<Version> batch) {
    buffer.setPosition(0);
    selectTable(start).readListBatch(0, deriveKey(key, start), skippedCount, sizeBytes, buffer);
    visitElements(element -> batch.add(Version.readFrom(element)));
    boolean isFull = buffer.getPosition() >= sizeBytes;
    buffer = ScratchBuffers.recycleBuffer(buffer);
    return isFull;
  }

  private StateKey deriveValueKey(StateKey key, Version version, int partStart) {
    ByteWriter suffix = derivedKey.startKey(key);
    suffix.writeLong(version.logTime);
    suffix.writeInt(version.origin);
    if (partStart > 0) {
      suffix.writeInt(partStart);
    }
    return derivedKey.finishKey();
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
