package io.weir.runtime.operator.window;

import io.weir.api.Window;
import io.weir.api.function.KeyedContext;
import io.weir.api.io.ByteReader;
import io.weir.state.StateKey;
import java.util.List;
import java.util.OptionalLong;

/** What a {@link WindowOperator} stores in its panes, and how one key's panes become results. */
interface Panes {
  /** Returns the table of each port. */
  List<PaneTable> getTables();

  /** Stores the current group of {@code batch}. */
  void storeRecords(int port, PaneBatch batch);

  /** Adds the whole value of an entry that has been unpacked. */
  void storeEntry(int port, long pane, StateKey key, ByteReader value);

  /** Returns the namespace of keyed state that the function will read for {@code window}. */
  default OptionalLong getPrefetchNamespace(Window window) {
    return OptionalLong.empty();
  }

  /** Removes the panes below {@code limit}, all of whose windows have fired. */
  default void removePanesBelow(long limit) {
    getTables().forEach(table -> table.unpacked.removeNamespacesBelow(limit));
  }

  /** Forgets the loaded entries, and deletes what has been spilled for them. */
  void releaseKey();

  /** Loads what the current key has in one pane, or a part of that list. */
  void loadEntry(int port, StateKey key, ByteReader value);

  /** Returns the number of function calls that the loaded entries need. */
  long finishKey(StateKey key);

  /** Takes a short step towards one of those calls. Returns true once that call can be made. */
  default boolean prepareCall(long callIndex) {
    return true;
  }

  /** Makes one of those calls. An index means the same call after a restore. */
  void callFunction(Window window, long callIndex, KeyedContext<Object, Object> context);
}
