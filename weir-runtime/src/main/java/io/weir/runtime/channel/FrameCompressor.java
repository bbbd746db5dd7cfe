package io.weir.runtime.channel;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.runtime.record.Records;
import io.weir.state.KeyHash;
import java.util.Arrays;

/**
 * Converts a DATA frame to a COMPRESSED frame and back. It treats the records as rows of byte
 * columns, and keeps only the bits that differ between rows, once for equal columns. That needs no
 * schema, and covers positions, times, numbers and the digits of keys. See
 * journal/compact-batches.md. Not thread-safe.
 *
 * <p>Checkpoints store this form. The first {@code headCount} columns are aligned at the start of
 * each record, and the others at its end. What a longer record has between them is its literal.
 *
 * <pre>
 * the header, time and recordsEnd of the DATA frame
 * varint frontierLength, varint rowCount, varint columnCount, varint headCount
 * the columns of the first row
 * a bitmap of the columns that vary
 * for each of those: a byte that masks the varying bits, and those bits of all rows,
 *                    or 0 and the byte index of an equal column among those with a mask
 * the literals, the frontier entries
 * </pre>
 */
public final class FrameCompressor {
  private static final int MIN_ROW_COUNT = 4;
  private static final int MAX_ROW_COUNT = 1024;
  private static final int MAX_COLUMN_COUNT = 256;
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;

  /** The tasks of a thread share the buffers, which then stay in the processor's cache. */
  private static final ThreadLocal<FrameCompressor> INSTANCES =
      ThreadLocal.withInitial(FrameCompressor::new);

  /** For each row, the array index from which its head columns count. */
  private final int[] headOffsets = new int[MAX_ROW_COUNT];

  /** The same for the other columns. It exceeds the head offset by the literal's length. */
  private final int[] tailOffsets = new int[MAX_ROW_COUNT];

  private final byte[] masks = new byte[MAX_COLUMN_COUNT];
  private final byte[] tailMasks = new byte[MAX_COLUMN_COUNT];

  private final ByteMatrix matrix = new ByteMatrix();
  private final ByteWriter rows = new ByteWriter();
  private final ByteWriter output = new ByteWriter();

  /** The distinct varying columns, each of {@code wordCount} words. */
  private long[] columns = new long[0];

  /** The latest entry of {@code columns} with each hash. It may be from an earlier frame. */
  private final byte[] indexByHash = new byte[2048];

  private int wordCount;
  private int rowCount;
  private int columnCount;
  private int headCount;

  private FrameCompressor() {}

  /** Returns {@code frame} itself unless it is a DATA frame that shrinks by a quarter. */
  static byte[] compressFrame(byte[] frame) {
    return Frames.getType(frame) == Frames.DATA && getRecordsEnd(frame) > Frames.RECORDS
        ? INSTANCES.get().encodeFrame(frame)
        : frame;
  }

  /** Returns the argument of {@link #compressFrame}. */
  public static byte[] decompressFrame(byte[] frame) {
    return Frames.getType(frame) == Frames.COMPRESSED ? INSTANCES.get().decodeFrame(frame) : frame;
  }

  private byte[] encodeFrame(byte[] frame) {
    if (!findRows(frame)) {
      return frame;
    }
    int recordsEnd = getRecordsEnd(frame);
    int literalBytes = recordsEnd - Frames.RECORDS - rowCount * columnCount;
    int maxLength = frame.length - frame.length / 4;
    if (literalBytes > maxLength) {
      return frame;
    }
    computeMasks(frame, headOffsets, masks);
    headCount = literalBytes == 0 ? columnCount : alignTailColumns(frame);
    int frontierLength = frame.length - recordsEnd;
    output.setPosition(0);
    output.writeBytes(frame, 0, Frames.RECORDS);
    output.writeVarInt(frontierLength);
    output.writeVarInt(rowCount);
    output.writeVarInt(columnCount);
    output.writeVarInt(headCount);
    loadMatrix(frame, literalBytes);
    writeColumns();
    int position = output.getPosition();
    if (position + literalBytes + frontierLength > maxLength) {
      return frame;
    }
    byte[] result = Arrays.copyOf(output.getArray(), position + literalBytes + frontierLength);
    for (int row = 0; literalBytes > 0 && row < rowCount; row++) {
      int length = tailOffsets[row] - headOffsets[row];
      System.arraycopy(frame, headOffsets[row] + headCount, result, position, length);
      position += length;
    }
    System.arraycopy(frame, recordsEnd, result, position, frontierLength);
    Frames.setType(result, Frames.COMPRESSED);
    return result;
  }

  /** Sets the offsets, {@code rowCount} and {@code columnCount}. Returns false if out of range. */
  private boolean findRows(byte[] frame) {
    int recordsEnd = getRecordsEnd(frame);
    int count = 0;
    int minLength = MAX_COLUMN_COUNT;
    for (int position = Frames.RECORDS; position < recordsEnd; count++) {
      int length = Records.getLength(frame, position);
      if (length < Long.BYTES || count == MAX_ROW_COUNT) {
        return false;
      }
      minLength = Math.min(minLength, length);
      headOffsets[count] = position;
      position += length;
      tailOffsets[count] = position;
    }
    for (int row = 0; row < count; row++) {
      tailOffsets[row] -= minLength;
    }
    rowCount = count;
    columnCount = minLength;
    return count >= MIN_ROW_COUNT;
  }

  /** Sets {@code result} to the bits of each column that differ between any two rows. */
  private void computeMasks(byte[] frame, int[] rowOffsets, byte[] result) {
    for (int wordStart = 0; wordStart < columnCount; wordStart += Long.BYTES) {
      int column = Math.min(wordStart, columnCount - Long.BYTES);
      long firstWord = Bytes.getLong(frame, rowOffsets[0] + column);
      long mask = 0;
      for (int row = 1; row < rowCount; row++) {
        mask |= firstWord ^ Bytes.getLong(frame, rowOffsets[row] + column);
      }
      Bytes.putLong(result, column, mask);
    }
  }

  /** Returns the head count with the fewest varying bits, and updates the masks that follow. */
  private int alignTailColumns(byte[] frame) {
    computeMasks(frame, tailOffsets, tailMasks);
    int bestCount = columnCount;
    int maxSavedBits = 0;
    int savedBits = 0;
    // The decoder needs the lengths to locate the tails.
    for (int column = columnCount - 1; column >= Integer.BYTES; column--) {
      savedBits += countBits(masks[column]) - countBits(tailMasks[column]);
      if (savedBits > maxSavedBits) {
        maxSavedBits = savedBits;
        bestCount = column;
      }
    }
    System.arraycopy(tailMasks, bestCount, masks, bestCount, columnCount - bestCount);
    return bestCount;
  }

  /** Loads the matrix with the records without their literals, and writes its first row. */
  private void loadMatrix(byte[] frame, int literalBytes) {
    byte[] source = literalBytes == 0 ? frame : reserveRows();
    for (int row = 0; literalBytes > 0 && row < rowCount; row++) {
      int start = Frames.RECORDS + row * columnCount;
      System.arraycopy(frame, headOffsets[row], source, start, headCount);
      System.arraycopy(
          frame, tailOffsets[row] + headCount, source, start + headCount, columnCount - headCount);
    }
    resizeMatrix(source, Frames.RECORDS);
    matrix.loadRows(source, Frames.RECORDS);
    output.writeBytes(source, Frames.RECORDS, columnCount);
  }

  private void writeColumns() {
    int bitmapStart = output.getPosition();
    int position = bitmapStart + Math.ceilDiv(columnCount, Byte.SIZE);
    byte[] target = output.reserveBytes(columnCount * (wordCount + 1) * Long.BYTES);
    Arrays.fill(target, bitmapStart, position, (byte) 0);
    int distinctCount = 0;
    for (int column = 0; column < columnCount; column++) {
      if (masks[column] == 0) {
        continue;
      }
      target[bitmapStart + column / Byte.SIZE] |= (byte) (1 << (column % Byte.SIZE));
      matrix.getColumn(column, columns, distinctCount * wordCount);
      int equalIndex = findEqualColumn(distinctCount);
      if (equalIndex < distinctCount) {
        target[position++] = 0;
        target[position++] = (byte) equalIndex;
      } else {
        target[position++] = masks[column];
        position = packBits(distinctCount++ * wordCount, masks[column], target, position);
      }
    }
    output.setPosition(position);
  }

  /** Returns an earlier entry of {@code columns} that equals entry {@code index}, or the latter. */
  private int findEqualColumn(int index) {
    int offset = index * wordCount;
    long sum = 0;
    for (int word = 0; word < wordCount; word++) {
      sum += columns[offset + word];
    }
    int slot = (int) KeyHash.mixWords(sum, 0) & (indexByHash.length - 1);
    int other = Byte.toUnsignedInt(indexByHash[slot]);
    int start = other * wordCount;
    if (other < index
        && Arrays.equals(columns, start, start + wordCount, columns, offset, offset + wordCount)) {
      return other;
    }
    indexByHash[slot] = (byte) index;
    return index;
  }

  /** Returns the end of the packed bits, and may overwrite a word beyond it. */
  private int packBits(int offset, byte mask, byte[] target, int start) {
    long wordMask = Byte.toUnsignedLong(mask) * LOW_BITS;
    int bitCount = countBits(mask);
    int position = start;
    for (int index = 0; index < wordCount; index++, position += bitCount) {
      Bytes.putLong(target, position, Long.compress(columns[offset + index], wordMask));
    }
    return position;
  }

  private byte[] decodeFrame(byte[] compressed) {
    var input = new ByteReader(compressed);
    input.skipBytes(Frames.RECORDS);
    int frontierLength = checkRange("frontierLength", input.readVarInt(), 0, input.getRemaining());
    rowCount = checkRange("rowCount", input.readVarInt(), MIN_ROW_COUNT, MAX_ROW_COUNT);
    columnCount = checkRange("columnCount", input.readVarInt(), Long.BYTES, MAX_COLUMN_COUNT);
    headCount = checkRange("headCount", input.readVarInt(), Integer.BYTES, columnCount);
    resizeMatrix(compressed, input.skipBytes(columnCount));
    readColumns(input);
    int literalBytes =
        checkRange("literalBytes", input.getRemaining() - frontierLength, 0, compressed.length);
    int recordsEnd = Frames.RECORDS + rowCount * columnCount + literalBytes;
    checkRange("recordsEnd", getRecordsEnd(compressed), recordsEnd, recordsEnd);
    var frame = new byte[recordsEnd + frontierLength];
    System.arraycopy(compressed, 0, frame, 0, Frames.RECORDS);
    Frames.setType(frame, Frames.DATA);
    if (literalBytes == 0) {
      matrix.storeRows(frame, Frames.RECORDS);
    } else {
      storeRowsWithLiterals(input, frame);
      checkRange("remainingBytes", input.getRemaining(), frontierLength, frontierLength);
    }
    System.arraycopy(
        compressed, input.skipBytes(frontierLength), frame, recordsEnd, frontierLength);
    return frame;
  }

  private void readColumns(ByteReader input) {
    byte[] source = input.getArray();
    int bitmapStart = input.skipBytes(Math.ceilDiv(columnCount, Byte.SIZE));
    matrix.clearColumns();
    int distinctCount = 0;
    for (int column = 0; column < columnCount; column++) {
      if ((source[bitmapStart + column / Byte.SIZE] & (1 << (column % Byte.SIZE))) == 0) {
        continue;
      }
      byte mask = input.readByte();
      int index =
          mask == 0
              ? checkRange("equalIndex", Byte.toUnsignedInt(input.readByte()), 0, distinctCount - 1)
              : distinctCount++;
      int offset = index * wordCount;
      if (mask != 0) {
        unpackBits(input, mask, offset);
      }
      matrix.setColumn(column, columns, offset);
    }
  }

  private void unpackBits(ByteReader input, byte mask, int offset) {
    long wordMask = Byte.toUnsignedLong(mask) * LOW_BITS;
    int bitCount = countBits(mask);
    byte[] source = input.getArray();
    // Each read ends at the packed bytes, so none passes the end of the frame.
    int position = input.skipBytes(wordCount * bitCount) + bitCount - Long.BYTES;
    for (int index = 0; index < wordCount; index++, position += bitCount) {
      long bits = Bytes.getLong(source, position) >>> (Long.SIZE - bitCount * Byte.SIZE);
      columns[offset + index] = Long.expand(bits, wordMask);
    }
  }

  private void storeRowsWithLiterals(ByteReader input, byte[] frame) {
    byte[] source = reserveRows();
    matrix.storeRows(source, 0);
    for (int row = 0, position = Frames.RECORDS; row < rowCount; row++) {
      int start = row * columnCount;
      int literalLength = Records.getLength(source, start) - columnCount;
      System.arraycopy(source, start, frame, position, headCount);
      position += headCount;
      System.arraycopy(
          input.getArray(), input.skipBytes(literalLength), frame, position, literalLength);
      position += literalLength;
      System.arraycopy(source, start + headCount, frame, position, columnCount - headCount);
      position += columnCount - headCount;
    }
  }

  private void resizeMatrix(byte[] array, int firstRowOffset) {
    wordCount = matrix.resizeMatrix(rowCount, columnCount, array, firstRowOffset);
    if (columns.length < wordCount * columnCount) {
      columns = new long[2 * wordCount * columnCount];
    }
  }

  private byte[] reserveRows() {
    return rows.reserveBytes(Frames.RECORDS + rowCount * columnCount);
  }

  private static int checkRange(String name, int value, int min, int max) {
    if (value < min || value > max) {
      throw new IllegalStateException(
          "a compressed frame has %s=%d, outside of [%d, %d]".formatted(name, value, min, max));
    }
    return value;
  }

  private static int countBits(byte mask) {
    return Integer.bitCount(Byte.toUnsignedInt(mask));
  }

  private static int getRecordsEnd(byte[] frame) {
    return Bytes.getInt(frame, Frames.RECORDS_END);
  }
}
