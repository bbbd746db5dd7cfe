package io.weir.state.file;

import io.weir.api.io.Bytes;
import io.weir.state.StateKey;
import io.weir.state.file.FileCaches.ExtentId;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one run, either as a cursor or for lookups. A random lookup reads a filter and at most one
 * block. A cursor, and lookups in ascending order as at a window close, read whole segments and
 * download the following ones in the background. If a segment exceeds the reader's buffer, they
 * read its local copy one block at a time.
 */
public final class RunReader implements EntryCursor {
  /** The most dependent downloads of a lookup: the index, a summary and a segment. */
  public static final int LOOKUP_DEPTH = 3;

  private static final int MAX_READ_AHEAD_SEGMENTS = 8;

  /** This many consecutive lookups in ascending order are a scan. */
  private static final int SCAN_LOOKUP_COUNT = 8;

  private static final int NO_BLOCK = -1;
  private static final byte[] NO_BYTES = new byte[0];

  private final StateFiles files;
  private final Run run;
  private final String objectName;
  private final @Nullable PendingReads readAheads;
  private final long bufferBytes;
  private final Entry entry = new Entry();
  private @Nullable RunIndex index;

  /** The entries of {@code segment}, or of one of its blocks, during a scan. */
  private byte[] chunk = NO_BYTES;

  /** The block of {@code segment} that follows {@code chunk}. */
  private int nextBlock = NO_BLOCK;

  /** A seek beyond this order leaves {@code chunk}. */
  private long maxChunkOrder;

  private int position;
  private int segment = -1;
  private int scannedSegmentCount;
  private long lastOrder;
  private int ascendingCount;

  /** True if {@code entry} is the last result of the current lookup. */
  private boolean isEntryFound;

  /**
   * Creates a reader without reading.
   *
   * @param readAheads receives the segment that a scan needs next, while it is being downloaded;
   *     null for a background reader, whose reads yield to all others
   * @param bufferBytes the size of the largest segment that a scan holds whole
   */
  public RunReader(StateFiles files, Run run, @Nullable PendingReads readAheads, long bufferBytes) {
    this.bufferBytes = bufferBytes;
    this.files = files;
    this.run = run;
    this.objectName = files.getObjectName(run.file());
    this.readAheads = readAheads;
  }

  /** Returns the entry of {@code key}, valid until the next call, or null. */
  public @Nullable Entry findEntry(StateKey key) {
    isEntryFound = false;
    if (!run.isVisible(key)) {
      return null;
    }
    long order = Entry.toOrder(key.hash);
    List<RunIndex.Segment> segments = getIndex().segments();
    boolean nearby =
        order >= lastOrder
            && (segment + 2 >= segments.size() || order < segments.get(segment + 2).firstOrder());
    ascendingCount =
        nearby ? Math.min(SCAN_LOOKUP_COUNT, ascendingCount + (order > lastOrder ? 1 : 0)) : 0;
    lastOrder = order;
    if (ascendingCount == SCAN_LOOKUP_COUNT) {
      seekOrder(order);
      return searchEntries(chunk, position, key);
    }
    chunk = NO_BYTES;
    scannedSegmentCount = 0;
    segment = getIndex().findSegment(order);
    RunIndex.Segment found = segments.get(segment);
    SegmentSummary summary = readSummary(found);
    return summary.mayContainHash(key.hash)
        ? searchEntries(
            files.readBlock(objectName, found.entries(), summary.findBlock(order, found.entries())),
            0,
            key)
        : null;
  }

  /** Follows {@link #findEntry}, and returns the key's next entry, or null. */
  public @Nullable Entry findContinuation(StateKey key) {
    // A stored run can have several parts of a list in one block.
    if (isEntryFound
        && searchEntries(entry.key.array, entry.getValueOffset() + entry.valueLength, key)
            != null) {
      return entry;
    }
    while (run.isVisible(key)
        && segment + 1 < getIndex().segments().size()
        && getIndex().segments().get(segment + 1).firstOrder() - 1 == Entry.toOrder(key.hash)) {
      chunk = NO_BYTES;
      Entry found =
          searchEntries(readExtent(getIndex().segments().get(++segment).entries()), 0, key);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  /** Invalidates the result of {@link #findEntry}, and frees a block that exceeds the buffer. */
  public void finishLookup() {
    entry.key.wrapRange(0, NO_BYTES, 0, 0);
    if (chunk.length > bufferBytes) {
      chunk = NO_BYTES;
    }
  }

  /** Returns true if the whole run is on local disk. */
  public boolean isCached() {
    return run.isSpilled() || files.caches.disk.containsObject(objectName);
  }

  /**
   * Starts the next download that a lookup of {@code hash} needs, and adds it to {@code pending}.
   * Returns false if the lookup needs none.
   */
  public boolean requestEntry(long hash, @Nullable PendingReads pending) {
    if (!run.range().containsHash(hash)) {
      return false;
    }
    if (index == null
        && files.caches.indexes.getValue(getId(run.index())) == null
        && requestExtent(run.index(), pending)) {
      return true;
    }
    RunIndex.Segment found = getIndex().segments().get(getIndex().findSegment(Entry.toOrder(hash)));
    if (files.caches.disk.containsRange(objectName, found.entries().offset())
        && files.caches.disk.containsRange(objectName, found.summary().offset())) {
      return false;
    }
    if (files.caches.summaries.getValue(getId(found.summary())) == null
        && requestExtent(found.summary(), pending)) {
      return true;
    }
    return readSummary(found).mayContainHash(hash) && requestExtent(found.entries(), pending);
  }

  /** Moves forward to the first entry with at least {@code order}. */
  public void seekOrder(long order) {
    if (chunk.length == 0 || order > maxChunkOrder) {
      openSegment(getIndex().findSegment(order), order);
    }
    while (position < chunk.length && Entry.toOrder(Bytes.getLong(chunk, position)) < order) {
      position = entry.wrapEntry(chunk, position);
    }
  }

  /** Continues after {@link #seekOrder}. */
  @Override
  public @Nullable Entry readEntry() {
    do {
      if (position == chunk.length && nextBlock != NO_BLOCK) {
        openBlock(segment, nextBlock);
      } else if (position == chunk.length) {
        if (segment + 1 == getIndex().segments().size()) {
          return null;
        }
        openSegment(segment + 1, 0);
      }
      position = entry.wrapEntry(chunk, position);
    } while (!run.isVisible(entry.key));
    return entry;
  }

  private @Nullable Entry searchEntries(byte[] array, int start, StateKey key) {
    isEntryFound = false;
    for (int next = start; next < array.length; ) {
      next = entry.wrapEntry(array, next);
      int comparison = Entry.compareKeys(entry.key, key);
      if (comparison >= 0) {
        isEntryFound = comparison == 0;
        return isEntryFound ? entry : null;
      }
    }
    return null;
  }

  private void openSegment(int target, long order) {
    if (target != segment || scannedSegmentCount == 0) {
      requestSegmentsAfter(target);
    }
    RunIndex.Segment opened = getIndex().segments().get(target);
    if (opened.entries().length() <= bufferBytes) {
      setChunk(target, readExtent(opened.entries()));
    } else {
      openBlock(target, readSummary(opened).findBlockIndex(order));
    }
  }

  private void openBlock(int target, int block) {
    RunIndex.Segment opened = getIndex().segments().get(target);
    SegmentSummary summary = readSummary(opened);
    setChunk(
        target,
        files.readBlock(objectName, opened.entries(), summary.getBlock(block, opened.entries())));
    if (block + 1 < summary.getBlockCount()) {
      nextBlock = block + 1;
      maxChunkOrder = summary.getFirstOrder(nextBlock) - 1;
    }
  }

  /** Starts on entries that reach the end of the segment {@code target}. */
  private void setChunk(int target, byte[] entries) {
    List<RunIndex.Segment> segments = getIndex().segments();
    segment = target;
    chunk = entries;
    position = 0;
    nextBlock = NO_BLOCK;
    maxChunkOrder =
        segment + 1 < segments.size() ? segments.get(segment + 1).firstOrder() - 1 : Long.MAX_VALUE;
  }

  private void requestSegmentsAfter(int target) {
    List<RunIndex.Segment> segments = getIndex().segments();
    int readAheadCount = Math.min(MAX_READ_AHEAD_SEGMENTS, 2 * ++scannedSegmentCount);
    for (int next = target + 1;
        next < Math.min(segments.size(), target + 1 + readAheadCount);
        next++) {
      RunIndex.Segment requested = segments.get(next);
      requestReadAhead(requested.entries(), next == target + 1);
      if (requested.entries().length() > bufferBytes) {
        requestReadAhead(requested.summary(), next == target + 1);
      }
    }
  }

  private void requestReadAhead(Extent extent, boolean neededNext) {
    if (neededNext && readAheads != null) {
      requestExtent(extent, readAheads);
    } else {
      files.requestExtent(objectName, extent, false);
    }
  }

  private boolean requestExtent(Extent extent, @Nullable PendingReads pending) {
    Download download = files.requestExtent(objectName, extent, true);
    if (download != null && pending != null) {
      pending.addDownload(download);
    }
    return download != null;
  }

  RunIndex getIndex() {
    RunIndex result = index == null ? files.caches.indexes.getValue(getId(run.index())) : index;
    if (result == null) {
      result = RunIndex.CODEC.fromBytes(readExtent(run.index()));
      files.caches.indexes.putValue(getId(run.index()), result);
    }
    index = result;
    return result;
  }

  private SegmentSummary readSummary(RunIndex.Segment source) {
    ExtentId id = getId(source.summary());
    SegmentSummary summary = files.caches.summaries.getValue(id);
    if (summary == null) {
      summary = new SegmentSummary(readExtent(source.summary()));
      files.caches.summaries.putValue(id, summary);
    }
    return summary;
  }

  private byte[] readExtent(Extent extent) {
    return files.readExtent(objectName, extent, readAheads != null);
  }

  private ExtentId getId(Extent extent) {
    return new ExtentId(objectName, extent.offset());
  }
}
