package io.weir.runtime.operator.keyed;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.runtime.record.Times;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.keyed.StateTable;
import java.util.Arrays;

/**
 * A buffer for one page of {@link ExpiringMaps}, and a cursor over its mappings. The stored form:
 *
 * <pre>
 * long expiry, int pageCount,
 * then for each mapping: long expiry, varint keyLength, varint valueLength, map key, value
 * </pre>
 *
 * <p>The first expiry is at least that of each mapping. Only page 0 has a page count other than 1.
 */
final class MapPage {
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private final ByteReader reader = new ByteReader();
  private ByteWriter buffer = new ByteWriter();

  // The current mapping.
  private int mappingStart;
  private int mappingEnd;
  private long mappingExpiry;
  private int keyStart;
  private int keyLength;

  /** An absent entry is an empty page. */
  void readPage(StateTable table, long namespace, StateKey key) {
    buffer.setPosition(0);
    if (!table.getValue(namespace, key, buffer)) {
      clearPage();
    }
    rewindMappings();
  }

  void writePage(StateTable table, long namespace, StateKey key) {
    if (isEmpty() && getPageCount() == 1) {
      table.removeEntry(namespace, key);
    } else {
      table.putValue(namespace, key, buffer.getArray(), 0, buffer.getPosition());
    }
  }

  void clearPage() {
    buffer.setPosition(0);
    buffer.writeLong(Times.UNKNOWN);
    buffer.writeInt(1);
  }

  /** Frees the memory of a large page, whose content is then undefined. */
  void recycleBuffer() {
    buffer = ScratchBuffers.recycleBuffer(buffer);
    ScratchBuffers.releaseArray(reader);
  }

  boolean isEmpty() {
    return buffer.getPosition() == HEADER_BYTES;
  }

  int getSizeBytes() {
    return buffer.getPosition();
  }

  long getExpiry() {
    return Bytes.getLong(buffer.getArray(), 0);
  }

  void raiseExpiry(long expiry) {
    Bytes.putLong(buffer.getArray(), 0, Math.max(expiry, getExpiry()));
  }

  int getPageCount() {
    return Bytes.getInt(buffer.getArray(), Long.BYTES);
  }

  void setPageCount(int pageCount) {
    Bytes.putInt(buffer.getArray(), Long.BYTES, pageCount);
  }

  /** Appends {@code mapping}, which holds an encoded key of {@code length} bytes and its value. */
  void addMapping(long expiry, ByteWriter mapping, int length) {
    buffer.writeLong(expiry);
    buffer.writeVarInt(length);
    buffer.writeVarInt(mapping.getPosition() - length);
    buffer.writeBytes(mapping.getArray(), 0, mapping.getPosition());
    raiseExpiry(expiry);
  }

  /** Appends the current mapping of {@code source}. */
  void copyMapping(MapPage source) {
    buffer.writeBytes(
        source.getArray(), source.mappingStart, source.mappingEnd - source.mappingStart);
    raiseExpiry(source.mappingExpiry);
  }

  /** Keeps the page count, and does not lower the expiry. */
  void replaceMappings(MapPage source) {
    buffer.setPosition(HEADER_BYTES);
    buffer.writeBytes(source.getArray(), HEADER_BYTES, source.getSizeBytes() - HEADER_BYTES);
    raiseExpiry(source.getExpiry());
  }

  /** Moves to before the first mapping. */
  void rewindMappings() {
    mappingEnd = HEADER_BYTES;
  }

  /** Moves to the next mapping, if there is one. */
  boolean advance() {
    if (mappingEnd == buffer.getPosition()) {
      return false;
    }
    mappingStart = mappingEnd;
    reader.wrapRange(buffer.getArray(), mappingStart, buffer.getPosition() - mappingStart);
    mappingExpiry = reader.readLong();
    keyLength = reader.readVarInt();
    int valueLength = reader.readVarInt();
    keyStart = reader.getPosition();
    mappingEnd = keyStart + keyLength + valueLength;
    return true;
  }

  long getMappingExpiry() {
    return mappingExpiry;
  }

  byte[] getArray() {
    return buffer.getArray();
  }

  int getKeyStart() {
    return keyStart;
  }

  int getKeyLength() {
    return keyLength;
  }

  /** Returns true if the current mapping's key is the first {@code length} bytes of {@code key}. */
  boolean hasKey(byte[] key, int length) {
    return length == keyLength && Bytes.equalRanges(getArray(), keyStart, key, 0, length);
  }

  byte[] copyKey() {
    return Arrays.copyOfRange(getArray(), keyStart, keyStart + keyLength);
  }

  /** Returns a reader of the current mapping's value. */
  ByteReader readValue() {
    int valueStart = keyStart + keyLength;
    return reader.wrapRange(getArray(), valueStart, mappingEnd - valueStart);
  }
}
