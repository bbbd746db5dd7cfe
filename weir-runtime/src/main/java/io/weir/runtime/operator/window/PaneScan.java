package io.weir.runtime.operator.window;

import static java.util.Objects.requireNonNull;

import io.weir.api.Window;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.state.StateKey;
import io.weir.state.file.StoredKey;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Merges the sorted panes of a closed window, key by key. Valid until the next snapshot.
 *
 * <p>A cursor's buffers keep the size of its largest entry. Beyond the scan's budget, a pane with a
 * large entry therefore keeps only that entry's key, and opens a new cursor when the key is next.
 */
final class PaneScan {
  /** A cursor has copies of an entry in its layer's buffer, its merger and its own buffer. */
  private static final int COPIES_PER_ENTRY = 4;

  /** A cursor buffers this much for entries of any size. */
  private static final int MIN_SHARE_BYTES = 4096;

  private static final class Head implements Comparable<Head> {
    final int port;
    final long pane;

    /** The key of the next entry. */
    StateKey key = new StateKey();

    /** Null while only {@code key} is kept. */
    @Nullable EntryCursor cursor;

    @Nullable Entry entry;

    /** The key after which a new cursor starts. */
    @Nullable StateKey previousKey;

    /** The largest value that {@code cursor} has read. */
    int maxValueBytes;

    Head(int port, long pane, @Nullable StateKey previousKey) {
      this.port = port;
      this.pane = pane;
      this.previousKey = previousKey;
    }

    @Override
    public int compareTo(Head other) {
      return Entry.compareKeys(key, other.key);
    }
  }

  private final Panes panes;
  private final List<StateTable> tables;
  private final int paneCount;
  private final long budgetBytes;
  private final PriorityQueue<Head> heads = new PriorityQueue<>();
  private final ByteWriter keyBytes = new ByteWriter();
  private final StateKey key = new StateKey();
  private final ByteReader value = new ByteReader();

  /** The sum of the heads' {@code maxValueBytes}. */
  private long heldBytes;

  /**
   * Starts after {@code previousKey}, or at the first key. {@code tables} has one for each port.
   */
  PaneScan(
      List<StateTable> tables,
      Panes panes,
      Window window,
      @Nullable StateKey previousKey,
      long memoryBytes) {
    this.panes = panes;
    this.tables = tables;
    paneCount = tables.stream().mapToInt(StateTable::getNamespaceCount).sum();
    budgetBytes = memoryBytes / COPIES_PER_ENTRY;
    for (int port = 0; port < tables.size(); port++) {
      StateTable table = tables.get(port);
      for (long pane = table.findNamespace(window.start());
          pane < window.end();
          pane = table.findNamespace(pane + 1)) {
        var head = new Head(port, pane, previousKey);
        if (readEntry(head)) {
          queueHead(head, previousKey);
        }
      }
    }
  }

  /** Loads the next key's entries into the panes. Returns a view of the key, or null at the end. */
  @Nullable StateKey loadNextKey() {
    if (heads.isEmpty()) {
      return null;
    }
    StateKey first = heads.element().key;
    keyBytes.setPosition(0);
    keyBytes.writeBytes(first.array, first.offset, first.length);
    key.wrapRange(first.hash, keyBytes.getArray(), 0, first.length);
    do {
      loadEntries(requireNonNull(heads.poll()));
    } while (!heads.isEmpty() && Entry.compareKeys(heads.element().key, key) == 0);
    return key;
  }

  /** A long list has an entry for each part. */
  private void loadEntries(Head head) {
    if (head.cursor == null && !readEntry(head)) {
      throw new IllegalStateException("pane=" + head.pane + " has lost an entry during its scan");
    }
    do {
      Entry entry = requireNonNull(head.entry);
      panes.loadEntry(
          head.port,
          key,
          value.wrapRange(entry.key.array, entry.getValueOffset(), entry.valueLength));
      if (!readEntry(head)) {
        closeCursor(head);
        return;
      }
    } while (head.key.hash == key.hash && Entry.compareKeys(head.key, key) == 0);
    queueHead(head, key);
  }

  /** Returns false at the end of the pane. */
  private boolean readEntry(Head head) {
    if (head.cursor == null) {
      head.cursor = tables.get(head.port).openPartCursor(head.pane, head.previousKey, paneCount);
    }
    Entry entry = head.cursor.readEntry();
    if (entry == null) {
      return false;
    }
    head.entry = entry;
    head.key = entry.key;
    if (entry.valueLength > head.maxValueBytes) {
      heldBytes += entry.valueLength - head.maxValueBytes;
      head.maxValueBytes = entry.valueLength;
    }
    return true;
  }

  /** The pane has no key between {@code lastLoadedKey} and that of {@code head}. */
  private void queueHead(Head head, @Nullable StateKey lastLoadedKey) {
    if (heldBytes > budgetBytes
        && head.maxValueBytes > Math.max(MIN_SHARE_BYTES, budgetBytes / paneCount)) {
      head.key = StoredKey.copyKey(head.key).toStateKey();
      head.previousKey =
          lastLoadedKey == null ? null : StoredKey.copyKey(lastLoadedKey).toStateKey();
      closeCursor(head);
    }
    heads.add(head);
  }

  private void closeCursor(Head head) {
    heldBytes -= head.maxValueBytes;
    head.maxValueBytes = 0;
    head.cursor = null;
    head.entry = null;
    value.wrapRange(keyBytes.getArray(), 0, 0);
  }
}
