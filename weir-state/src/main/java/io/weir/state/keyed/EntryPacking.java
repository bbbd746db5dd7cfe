package io.weir.state.keyed;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.state.KeyHash;
import io.weir.state.memory.Entry;
import org.agrona.collections.IntArrayList;

/**
 * The compact form of a delta's entries, which omits the bits that all entries of one shape share.
 *
 * <p>A <i>column</i> is the 8-byte word at one offset of several entries. The columns of the
 * lengths and of the hashes cover all entries, and a hash is stored as its difference from {@link
 * KeyHash}. The entries with equal lengths then form groups. Each group has the columns of its keys
 * and values or, if it is small, their plain bytes.
 *
 * <pre>int entryCount, int unpackedBytes, columns and plain bytes
 * column: byte grayCoded, long firstWord, long mask, the bits under the mask of each entry</pre>
 */
abstract sealed class EntryPacking {
  /** Fewer entries do not pay for the headers of their columns. */
  private static final int MIN_GROUP_SIZE = 12;

  private static final int MAX_GROUP_COUNT = 8;

  /** Longer entries are mostly text, whose bits all vary. */
  private static final int MAX_PACKED_ENTRY_BYTES = 192;

  private static final int LENGTHS_OFFSET = 8;
  private static final int COLUMN_HEADER_BYTES = 17;

  /** Holds the unpacked entries. */
  final byte[] array;

  /** The current column. */
  final long[] words;

  private final Entry entry = new Entry();

  private EntryPacking(byte[] array, int entryCount) {
    this.array = array;
    this.words = new long[entryCount];
  }

  /**
   * Toggles the hashes of the entries from {@code start} to the position of {@code buffer}, and
   * returns the start of each.
   */
  static int[] prepareEntries(ByteWriter buffer, int start) {
    byte[] array = buffer.getArray();
    var starts = new IntArrayList();
    var entry = new Entry();
    for (int position = start;
        position < buffer.getPosition();
        position = entry.wrapEntry(array, position)) {
      starts.addInt(position);
      Entry.toggleHash(array, position);
    }
    return starts.toIntArray();
  }

  /**
   * Replaces the prepared entries at the end of {@code buffer} with their packed form. If they are
   * too few, it restores their hashes and returns false.
   */
  static boolean packEntries(ByteWriter buffer, int[] starts) {
    byte[] array = buffer.getArray();
    if (starts.length < MIN_GROUP_SIZE) {
      toggleHashes(array, starts);
      return false;
    }
    int start = starts[0];
    int end = buffer.getPosition();
    buffer.writeInt(starts.length);
    buffer.writeInt(end - start);
    new Packer(array, starts.length, buffer).writeEntries(starts);
    int packedBytes = buffer.getPosition() - end;
    System.arraycopy(buffer.getArray(), end, buffer.getArray(), start, packedBytes);
    buffer.setPosition(start + packedBytes);
    return true;
  }

  static byte[] unpackEntries(ByteReader input) {
    int entryCount = input.readInt();
    int unpackedBytes = input.readInt();
    if (entryCount < MIN_GROUP_SIZE
        || unpackedBytes < (long) entryCount * Entry.HEADER_BYTES
        || unpackedBytes > (long) entryCount * MAX_PACKED_ENTRY_BYTES + input.getRemaining()) {
      throw new IllegalStateException(
          "entryCount=" + entryCount + " does not match unpackedBytes=" + unpackedBytes);
    }
    var array = new byte[unpackedBytes];
    new Unpacker(array, entryCount, input).readEntries();
    return array;
  }

  /** Transfers the bits under {@code validMask} at {@code offset} of {@code count} entries. */
  abstract void transferColumn(int[] starts, int count, int offset, long validMask);

  abstract void transferBytes(int start, int length);

  private static void toggleHashes(byte[] array, int[] starts) {
    for (int start : starts) {
      Entry.toggleHash(array, start);
    }
  }

  /** Transfers the keys and values, in an order that depends only on the lengths. */
  final void transferGroups(int[] starts) {
    int[] remaining = starts.clone();
    int remainingCount = remaining.length;
    var group = new int[remainingCount];
    for (int groupIndex = 0; groupIndex < MAX_GROUP_COUNT && remainingCount > 0; groupIndex++) {
      long lengths = Bytes.getLong(array, remaining[0] + LENGTHS_OFFSET);
      int groupSize = 0;
      for (int index = 0; index < remainingCount; index++) {
        if (Bytes.getLong(array, remaining[index] + LENGTHS_OFFSET) == lengths) {
          group[groupSize++] = remaining[index];
        } else {
          remaining[index - groupSize] = remaining[index];
        }
      }
      remainingCount -= groupSize;
      transferGroup(group, groupSize);
    }
    transferPlain(remaining, remainingCount);
  }

  /** The last column ends with the entry, and omits the bytes that the one before it has. */
  private void transferGroup(int[] starts, int count) {
    int length = entry.wrapEntry(array, starts[0]) - starts[0];
    if (count < MIN_GROUP_SIZE || length > MAX_PACKED_ENTRY_BYTES) {
      transferPlain(starts, count);
      return;
    }
    for (int offset = Entry.HEADER_BYTES; offset < length; offset += Long.BYTES) {
      int overlapBytes = Math.max(0, offset + Long.BYTES - length);
      transferColumn(starts, count, offset - overlapBytes, -1L << (overlapBytes * Byte.SIZE));
    }
  }

  private void transferPlain(int[] starts, int count) {
    for (int index = 0; index < count; index++) {
      int end = entry.wrapEntry(array, starts[index]);
      transferBytes(entry.key.offset, end - entry.key.offset);
    }
  }

  private static final class Packer extends EntryPacking {
    private final ByteWriter output;

    Packer(byte[] array, int entryCount, ByteWriter output) {
      super(array, entryCount);
      this.output = output;
    }

    void writeEntries(int[] starts) {
      transferColumn(starts, starts.length, LENGTHS_OFFSET, -1);
      transferColumn(starts, starts.length, 0, -1);
      transferGroups(starts);
    }

    /** In Gray code, the high bits of small numbers of either sign do not vary. */
    @Override
    void transferColumn(int[] starts, int count, int offset, long validMask) {
      for (int index = 0; index < count; index++) {
        words[index] = Bytes.getLong(array, starts[index] + offset);
      }
      long firstWord = words[0] & validMask;
      long plainMask = 0;
      long grayMask = 0;
      // Without the indexed loads, the JIT compiler vectorizes this loop.
      for (int index = 0; index < count; index++) {
        long word = (words[index] & validMask) ^ firstWord;
        words[index] = word;
        plainMask |= word;
        grayMask |= word ^ (word << 1);
      }
      boolean grayCoded = Long.bitCount(grayMask) < Long.bitCount(plainMask);
      long mask = grayCoded ? grayMask : plainMask;
      output.reserveBytes(COLUMN_HEADER_BYTES + (count + 1) * Long.BYTES);
      output.writeByte(grayCoded ? 1 : 0);
      output.writeLong(firstWord);
      output.writeLong(mask);
      for (int index = 0; grayCoded && index < count; index++) {
        words[index] ^= words[index] << 1;
      }
      if (mask != 0) {
        writeBits(count, mask);
      }
    }

    private void writeBits(int count, long mask) {
      byte[] target = output.getArray();
      int position = output.getPosition();
      int width = Long.bitCount(mask);
      long pending = 0;
      int pendingWidth = 0;
      for (int index = 0; index < count; index++) {
        long bits = Long.compress(words[index], mask);
        pending |= bits << pendingWidth;
        if (pendingWidth + width >= Long.SIZE) {
          Bytes.putLong(target, position, pending);
          position += Long.BYTES;
          pending = (bits >>> 1) >>> (Long.SIZE - 1 - pendingWidth);
        }
        pendingWidth = (pendingWidth + width) & (Long.SIZE - 1);
      }
      Bytes.putLong(target, position, pending);
      output.setPosition(position + (pendingWidth == 0 ? 0 : Long.BYTES));
    }

    @Override
    void transferBytes(int start, int length) {
      output.writeBytes(array, start, length);
    }
  }

  private static final class Unpacker extends EntryPacking {
    private final ByteReader input;

    Unpacker(byte[] array, int entryCount, ByteReader input) {
      super(array, entryCount);
      this.input = input;
    }

    void readEntries() {
      var starts = new int[words.length];
      var view = new Entry();
      readColumn(starts.length);
      int position = 0;
      for (int index = 0; index < starts.length; index++) {
        starts[index] = position;
        Bytes.putLong(array, position + LENGTHS_OFFSET, words[index]);
        position = view.wrapEntry(array, position);
      }
      if (position != array.length) {
        throw new IllegalStateException(
            "the entries end at position=" + position + ", and unpackedBytes=" + array.length);
      }
      transferColumn(starts, starts.length, 0, -1);
      transferGroups(starts);
      toggleHashes(array, starts);
    }

    @Override
    void transferColumn(int[] starts, int count, int offset, long validMask) {
      readColumn(count);
      for (int index = 0; index < count; index++) {
        int position = starts[index] + offset;
        Bytes.putLong(array, position, Bytes.getLong(array, position) | words[index]);
      }
    }

    private void readColumn(int count) {
      boolean grayCoded = input.readByte() != 0;
      long firstWord = input.readLong();
      long mask = input.readLong();
      int width = Long.bitCount(mask);
      long pending = 0;
      int pendingWidth = 0;
      for (int index = 0; index < count; index++) {
        long bits = pending;
        if (pendingWidth < width) {
          long next = input.readLong();
          bits |= next << pendingWidth;
          pending = (next >>> 1) >>> (width - pendingWidth - 1);
        } else {
          pending >>>= width;
        }
        pendingWidth = (pendingWidth - width) & (Long.SIZE - 1);
        long word = Long.expand(bits, mask);
        words[index] = firstWord ^ (grayCoded ? decodeGray(word) : word);
      }
    }

    private static long decodeGray(long coded) {
      long word = coded;
      for (int shift = 1; shift < Long.SIZE; shift *= 2) {
        word ^= word << shift;
      }
      return word;
    }

    @Override
    void transferBytes(int start, int length) {
      System.arraycopy(input.getArray(), input.skipBytes(length), array, start, length);
    }
  }
}
