package io.weir.state.keyed;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.state.StateKey;
import io.weir.state.file.Run;
import io.weir.state.file.StoredKey;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import org.jspecify.annotations.Nullable;

/**
 * Removes expired values, and measures the mean expiry time of the rest. Its input must include the
 * oldest layer, or a removal would uncover an older value. Of each part of a list it removes the
 * leading elements. If a list with a maximum length has live elements in an older part, expired
 * placeholders replace them, so that the maximum length still cuts at the same element.
 */
final class ExpiryCursor implements EntryCursor {
  private static final int MAX_PLACEHOLDERS_PER_PART = Entry.LIST_PART_BYTES / Long.BYTES;

  private final EntryCursor input;
  private final boolean holdsLists;
  private final boolean hasMaxListLength;
  private final long time;
  private final ByteReader elements = new ByteReader();
  private final ByteWriter buffer = new ByteWriter();
  private final Entry trimmed = new Entry();
  private final Entry placeholders = new Entry();

  /** The list whose parts are being read, if a part has lost elements. */
  private @Nullable StateKey listKey;

  /** The elements that were removed from that list since its last returned part. */
  private int removedCount;

  /** The placeholders that must be returned before {@code trimmed}. */
  private int placeholderCount;

  private boolean isTrimmedPending;
  private double expirySum;
  private long valueCount;

  ExpiryCursor(EntryCursor input, int maxListLength, long time) {
    this.input = input;
    this.holdsLists = maxListLength != KeyedStore.NO_LIST;
    this.hasMaxListLength = maxListLength != Integer.MAX_VALUE;
    this.time = time;
  }

  @Override
  public @Nullable Entry readEntry() {
    if (isTrimmedPending) {
      return readPendingPart();
    }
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
    if (listKey != null && Entry.compareKeys(listKey, entry.key) != 0) {
      listKey = null;
      removedCount = 0;
    }
    if (start < end) {
      placeholderCount = removedCount;
      removedCount = 0;
    }
    if (hasMaxListLength && start > entry.getValueOffset()) {
      listKey = StoredKey.copyKey(entry.key).toStateKey();
      removedCount += Entry.countElements(array, entry.getValueOffset(), start);
    }
    if (start == end) {
      return null;
    }
    buffer.setPosition(0);
    Entry.writeEntry(entry.key, entry.kind, array, start, end - start, buffer);
    trimmed.wrapEntry(buffer.getArray(), 0);
    return readPendingPart();
  }

  private Entry readPendingPart() {
    isTrimmedPending = placeholderCount > 0;
    if (!isTrimmedPending) {
      return trimmed;
    }
    var value = new ByteWriter();
    int count = Math.min(placeholderCount, MAX_PLACEHOLDERS_PER_PART);
    placeholderCount -= count;
    for (; count > 0; count--) {
      value.writeVarInt(Long.BYTES);
      value.writeLong(Long.MIN_VALUE);
    }
    var part = new ByteWriter();
    Entry.writeEntry(trimmed.key, Entry.APPEND, value.getArray(), 0, value.getPosition(), part);
    placeholders.wrapEntry(part.getArray(), 0);
    return placeholders;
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
