package io.weir.state.keyed;

import io.weir.state.StateKey;
import io.weir.state.file.StoredKey;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import org.jspecify.annotations.Nullable;

/** How far a namespace has been polled. The last polled key and all earlier ones are gone. */
final class Drain {
  /** May point into the buffer of {@code cursor}. */
  private @Nullable StateKey lastKey;

  private @Nullable EntryCursor cursor;

  /** Returns the next entry of {@code layers}, or null at their end. */
  @Nullable Entry pollEntry(Layers layers) {
    if (cursor == null) {
      cursor = layers.createCursor(lastKey, 1, false);
    }
    Entry entry = cursor.readEntry();
    if (entry != null) {
      lastKey = entry.key;
    }
    return entry;
  }

  boolean hasStarted() {
    return lastKey != null;
  }

  /** Returns the polled fraction of the hashes. */
  double getProgress() {
    return lastKey == null ? 0 : Entry.toOrder(lastKey.hash) / 0x1p63;
  }

  boolean coversKey(StateKey key) {
    return lastKey != null && Entry.compareKeys(key, lastKey) <= 0;
  }

  @Nullable StoredKey copyPosition() {
    return lastKey == null ? null : StoredKey.copyKey(lastKey);
  }

  void setPosition(@Nullable StoredKey key) {
    lastKey = key == null ? null : key.toStateKey();
    cursor = null;
  }

  /** Must precede a change of the layers that the cursor reads. */
  void closeCursor() {
    setPosition(copyPosition());
  }
}
