package io.weir.runtime.operator.window;

import static java.util.Objects.requireNonNull;

import io.weir.api.Window;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.state.StateKey;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges the sorted panes of a closed window, key by key. Valid until the next snapshot. */
final class PaneScan {
  private static final class Head implements Comparable<Head> {
    final int port;
    final EntryCursor cursor;
    Entry entry;

    Head(int port, EntryCursor cursor, Entry entry) {
      this.port = port;
      this.cursor = cursor;
      this.entry = entry;
    }

    @Override
    public int compareTo(Head other) {
      return Entry.compareKeys(entry.key, other.entry.key);
    }
  }

  private final Panes panes;
  private final PriorityQueue<Head> heads = new PriorityQueue<>();
  private final ByteWriter keyBytes = new ByteWriter();
  private final StateKey key = new StateKey();
  private final ByteReader value = new ByteReader();

  /** Starts after {@code previousKey}, or at the first key. */
  PaneScan(Panes panes, Window window, @Nullable StateKey previousKey) {
    this.panes = panes;
    List<PaneTable> tables = panes.getTables();
    int paneCount = tables.stream().mapToInt(table -> table.unpacked.getNamespaceCount()).sum();
    for (int port = 0; port < tables.size(); port++) {
      StateTable table = tables.get(port).unpacked;
      for (long pane = table.findNamespace(window.start());
          pane < window.end();
          pane = table.findNamespace(pane + 1)) {
        EntryCursor cursor = table.openCursor(pane, previousKey, paneCount);
        Entry entry = cursor.readEntry();
        if (entry != null) {
          heads.add(new Head(port, cursor, entry));
        }
      }
    }
  }

  /** Loads the next key's entries into the panes. Returns a view of the key, or null at the end. */
  @Nullable StateKey loadNextKey() {
    if (heads.isEmpty()) {
      return null;
    }
    StateKey first = heads.element().entry.key;
    keyBytes.setPosition(0);
    keyBytes.writeBytes(first.array, first.offset, first.length);
    key.wrapRange(first.hash, keyBytes.getArray(), 0, first.length);
    panes.startKey();
    do {
      loadEntry(requireNonNull(heads.poll()));
    } while (!heads.isEmpty() && Entry.compareKeys(heads.element().entry.key, key) == 0);
    return key;
  }

  private void loadEntry(Head head) {
    Entry entry = head.entry;
    panes.loadEntry(
        head.port, value.wrapRange(entry.key.array, entry.getValueOffset(), entry.valueLength));
    Entry next = head.cursor.readEntry();
    if (next != null) {
      head.entry = next;
      heads.add(head);
    }
  }
}
