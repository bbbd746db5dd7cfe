package io.weir.state.keyed;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.state.file.Run;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import org.jspecify.annotations.Nullable;

/**
 * Removes expired values, and measures the mean expiry time of the rest. Its input must include the
 * oldest layer, or a removal would uncover an older value. Of a list it removes only leading
 * elements, so that the list's maximum length still cuts at the same element.
 */
final class ExpiryCursor implements EntryCursor {
  private final EntryCursor input;
  private final boolean holdsLists;
  private final long time;
  private final ByteReader elements = new ByteReader();
  private final ByteWriter buffer = new ByteWriter();
  private final Entry trimmed = new Entry();
  private double expirySum;
  private long valueCount;

  ExpiryCursor(EntryCursor input, int maxListLength, long time) {
    this.input = input;
    this.holdsLists = maxListLength != KeyedStore.NO_LIST;
    this.time = time;
  }

  @Override
  public @Nullable Entry readEntry() {
    for (Entry entry = input.readEntry(); entry != null; entry = input.readEntry()) {
      Entry kept = holdsLists ? trimList(entry) : filterValue(entry);
      if (kept != null) {
        return kept;
      }
    }
    return null;
  }

  long getMeanExpiryTime() {
    return valueCount == 0
        ? Run.NO_EXPIRY
        : Math.min(Run.NO_EXPIRY - 1, Math.max(time, (long) (expirySum / valueCount)));
  }

  private @Nullable Entry filterValue(Entry entry) {
    return countIfAlive(Bytes.getLong(entry.key.array, entry.getValueOffset())) ? entry : null;
  }

  private @Nullable Entry trimList(Entry entry) {
    byte[] array = entry.key.array;
    int start = entry.getValueOffset();
    int end = start + entry.valueLength;
    long expiryTime = Long.MIN_VALUE;
    for (elements.wrapRange(array, start, entry.valueLength); elements.getRemaining() > 0; ) {
      int elementStart = elements.skipBytes(elements.readVarInt());
      expiryTime = Math.max(expiryTime, Bytes.getLong(array, elementStart));
      start = countIfAlive(expiryTime) ? start : elements.getPosition();
    }
    if (start == end) {
      return null;
    }
    buffer.setPosition(0);
    Entry.writeEntry(entry.key, entry.kind, array, start, end - start, buffer);
    trimmed.wrapEntry(buffer.getArray(), 0);
    return trimmed;
  }

  private boolean countIfAlive(long expiryTime) {
    if (expiryTime <= time) {
      return false;
    }
    expirySum += (double) expiryTime;
    valueCount++;
    return true;
  }
}
