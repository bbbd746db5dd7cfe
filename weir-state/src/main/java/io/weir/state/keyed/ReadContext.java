package io.weir.state.keyed;

import io.weir.api.io.ByteWriter;
import io.weir.state.ScratchBuffers;
import io.weir.state.file.PendingReads;
import io.weir.state.memory.Entry;
import io.weir.state.memory.MemoryTable;
import io.weir.state.memory.NativeEntry;
import io.weir.state.memory.NativeLists;
import io.weir.state.memory.NativeValueView;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import org.agrona.collections.IntArrayList;

/** The buffers and downloads that the reads of one store's namespaces share. */
final class ReadContext {
  /** A scan holds a segment of each run on the heap, so only recent namespaces keep readers. */
  private static final int READING_NAMESPACES_PER_TABLE = StateTable.MAX_REQUESTED_NAMESPACES;

  final PendingReads prefetches = new PendingReads();
  final PendingReads readAheads = new PendingReads();
  final ValueMerger merger = new ValueMerger();
  final NativeValueView valueView = new NativeValueView();
  private final SequencedSet<Layers> reading = new LinkedHashSet<>();
  private ByteWriter entryBytes = new ByteWriter();
  private ByteWriter valueBuffer = new ByteWriter();
  private long[] candidates = new long[0];
  private final Entry entry = new Entry();
  private final Set<String> usedTables = new HashSet<>();

  /** Adds a memory table's entry to {@code merger}, in parts if it is a long list. */
  void mergeEntry(long address, boolean isList) {
    if (!isList || NativeEntry.getValueLength(address) <= Entry.LIST_PART_BYTES) {
      NativeEntry.copyEntry(address, entryBytes);
      mergeCopy();
      return;
    }
    IntArrayList offsets = NativeLists.findPartOffsets(address);
    for (int end = offsets.size() - 1; end > 0 && merger.needsOlderEntries(); end--) {
      NativeLists.copyPart(address, offsets.getInt(end - 1), offsets.getInt(end), entryBytes);
      mergeCopy();
    }
  }

  private void mergeCopy() {
    entry.wrapEntry(entryBytes.getArray(), 0);
    entryBytes.setPosition(0);
    merger.addOlderEntry(entry);
  }

  /** Frees the copies of a large value. */
  void finishLookup() {
    merger.startKey();
    entryBytes = ScratchBuffers.recycleBuffer(entryBytes);
    entry.key.wrapRange(0, entryBytes.getArray(), 0, 0);
  }

  /** Returns the buffer for values that are being merged. */
  ByteWriter getValueBuffer() {
    return valueBuffer;
  }

  void recycleValueBuffer() {
    valueBuffer = ScratchBuffers.recycleBuffer(valueBuffer);
  }

  /** Returns an array for {@link MemoryTable#prefetchEntries}. */
  long[] openCandidates(int count) {
    if (candidates.length < count) {
      candidates = new long[count];
    }
    return candidates;
  }

  void registerTable(String name) {
    usedTables.add(name);
  }

  void registerReader(Layers layers) {
    reading.addLast(layers);
    if (reading.size() > READING_NAMESPACES_PER_TABLE * usedTables.size()) {
      reading.removeFirst().closeReaders();
    }
  }

  void removeReader(Layers layers) {
    reading.remove(layers);
  }
}
