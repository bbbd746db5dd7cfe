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
 * download the following ones in the background.
 */
public final class RunReader implements EntryCursor {
  /** The most dependent downloads of a lookup: the index, a summary and a segment. */
  public static final int LOOKUP_DEPTH = 3;

  private static final int MAX_READ_AHEAD_SEGMENTS = 8;

  /** This many consecutive lookups in ascending order are a scan. */
  private static final int SCAN_LOOKUP_COUNT = 8;

  private static final byte[] NO_BYTES = new byte[0];

  private final StateFiles files;
  private final Run run;
  private final String objectName;
  private final @Nullable PendingReads readAheads;
  private final Entry entry = new Entry();
  private @Nullable RunIndex index;

  /** The entries of {@code segment} during a scan. */
  private byte[] chunk = NO_BYTES;

  private int position;
  private int segment = -1;
  private int scannedSegmentCount;
  private long lastOrder;
  private int ascendingCount;

  /**
   * Creates a reader without reading.
   *
   * @param readAheads receives the segment that a scan needs next, while it is being downloaded;
   *     null for a background reader, whose reads yield to all others
   */
  public RunReader(StateFiles files, Run run, @Nullable PendingReads readAheads) {
    this.files = files;
    this.run = run;
    this.objectName = files.getObjectName(run.file());
    this.readAheads = readAheads;
  }

  /** Returns the entry of {@code key}, valid until the next call, or null. */
  public @Nullable Entry findEntry(StateKey key) {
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
    List<RunIndex.Segment> segments = getIndex().segments();
    if (chunk.length == 0
        || (segment + 1 < segments.size() && order >= segments.get(segment + 1).firstOrder())) {
      openSegment(getIndex().findSegment(order));
    }
    while (position < chunk.length && Entry.toOrder(Bytes.getLong(chunk, position)) < order) {
      position = entry.wrapEntry(chunk, position);
    }
  }

  /** Continues after {@link #seekOrder}. */
  @Override
  public @Nullable Entry readEntry() {
    do {
      if (position == chunk.length) {
        if (segment + 1 == getIndex().segments().size()) {
          return null;
        }
        openSegment(segment + 1);
      }
      position = entry.wrapEntry(chunk, position);
    } while (!run.isVisible(entry.key));
    return entry;
  }

  private @Nullable Entry searchEntries(byte[] array, int start, StateKey key) {
    for (int next = start; next < array.length; ) {
      next = entry.wrapEntry(array, next);
      int comparison = Entry.compareKeys(entry.key, key);
      if (comparison >= 0) {
        return comparison == 0 ? entry : null;
      }
    }
    return null;
  }

  private void openSegment(int target) {
    List<RunIndex.Segment> segments = getIndex().segments();
    int readAheadCount = Math.min(MAX_READ_AHEAD_SEGMENTS, 2 * ++scannedSegmentCount);
    for (int next = target + 1;
        next < Math.min(segments.size(), target + 1 + readAheadCount);
        next++) {
      if (next == target + 1 && readAheads != null) {
        requestExtent(segments.get(next).entries(), readAheads);
      } else {
        files.requestExtent(objectName, segments.get(next).entries(), false);
      }
    }
    chunk = readExtent(segments.get(target).entries());
    segment = target;
    position = 0;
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
