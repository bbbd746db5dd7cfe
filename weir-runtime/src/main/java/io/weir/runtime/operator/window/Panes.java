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

  /** Forgets the loaded entries. */
  void startKey();

  /** Loads what the current key has in one pane. */
  void loadEntry(int port, ByteReader value);

  /** Returns the number of function calls that the loaded entries need. */
  long finishKey(StateKey key);

  /** Makes one of those calls. An index means the same call after a restore. */
  void callFunction(Window window, long callIndex, KeyedContext<Object, Object> context);
}
