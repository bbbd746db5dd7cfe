package io.weir.runtime.channel;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Transposes rows of bytes, so that one word holds a column's bytes of eight rows. Values are XORed
 * with the first row.
 *
 * <p>The rows are divided into eight planes, the last of which may overlap. Transposing then only
 * combines words with equal indexes, in loops that the compiler vectorizes.
 */
final class ByteMatrix {
  private static final int PLANE_COUNT = Long.BYTES;

  private final long[][] planes = new long[PLANE_COUNT][0];

  /** A plane in which each row is the matrix's first. */
  private long[] firstRows = new long[0];

  private byte[] planeBuffer = new byte[0];
  private int rowCount;
  private int columnCount;
  private int planeRowCount;
  private int planeBytes;
  private int planeWordCount;

  /** Starts a matrix whose first row is at {@code offset}. Returns the word count of a column. */
  int resizeMatrix(int newRowCount, int newColumnCount, byte[] array, int offset) {
    rowCount = newRowCount;
    columnCount = newColumnCount;
    planeRowCount = Math.ceilDiv(rowCount, PLANE_COUNT);
    planeBytes = planeRowCount * columnCount;
    planeWordCount = Math.ceilDiv(planeBytes, Long.BYTES);
    if (firstRows.length < planeWordCount) {
      firstRows = new long[2 * planeWordCount];
      planeBuffer = new byte[firstRows.length * Long.BYTES];
      Arrays.setAll(planes, _ -> new long[firstRows.length]);
    }
    System.arraycopy(array, offset, planeBuffer, 0, columnCount);
    for (int length = columnCount; length < planeBytes; length *= 2) {
      System.arraycopy(planeBuffer, 0, planeBuffer, length, Math.min(length, planeBytes - length));
    }
    copyToPlane(planeBuffer, 0, firstRows);
    return planeRowCount;
  }

  /** Takes the consecutive rows from {@code offset}, for {@link #getColumn}. */
  void loadRows(byte[] array, int offset) {
    for (int index = 0; index < PLANE_COUNT; index++) {
      copyToPlane(array, offset + getPlaneOffset(index), planes[index]);
      xorWords(planes[index], firstRows, planeWordCount);
    }
    transposePlanes();
  }

  void getColumn(int column, long[] words, int offset) {
    for (int row = 0, index = column; row < planeRowCount; row++, index += columnCount) {
      words[offset + row] = planes[index & (PLANE_COUNT - 1)][index >>> 3];
    }
  }

  /** Makes each row equal to the first, for {@link #setColumn}. */
  void clearColumns() {
    for (long[] plane : planes) {
      Arrays.fill(plane, 0, planeWordCount, 0);
    }
  }

  void setColumn(int column, long[] words, int offset) {
    for (int row = 0, index = column; row < planeRowCount; row++, index += columnCount) {
      planes[index & (PLANE_COUNT - 1)][index >>> 3] = words[offset + row];
    }
  }

  /** Writes the rows consecutively from {@code offset}, and leaves the columns undefined. */
  void storeRows(byte[] array, int offset) {
    transposePlanes();
    for (int index = 0; index < PLANE_COUNT; index++) {
      xorWords(planes[index], firstRows, planeWordCount);
      MemorySegment.copy(
          MemorySegment.ofArray(planes[index]),
          0,
          MemorySegment.ofArray(array),
          offset + getPlaneOffset(index),
          planeBytes);
    }
  }

  private int getPlaneOffset(int planeIndex) {
    return Math.min(planeIndex * planeRowCount, rowCount - planeRowCount) * columnCount;
  }

  private void copyToPlane(byte[] array, int offset, long[] plane) {
    MemorySegment.copy(
        MemorySegment.ofArray(array), offset, MemorySegment.ofArray(plane), 0, planeBytes);
  }

  /** Exchanges byte b of plane p with byte p of plane b, at each word index. */
  private void transposePlanes() {
    swapBlocks(4, 0x0000_0000_FFFF_FFFFL);
    swapBlocks(2, 0x0000_FFFF_0000_FFFFL);
    swapBlocks(1, 0x00FF_00FF_00FF_00FFL);
  }

  private void swapBlocks(int blockBytes, long mask) {
    for (int index = 0; index < PLANE_COUNT; index++) {
      if ((index & blockBytes) == 0) {
        swapBits(
            planes[index],
            planes[index + blockBytes],
            planeWordCount,
            blockBytes * Byte.SIZE,
            mask);
      }
    }
  }

  private static void swapBits(long[] first, long[] second, int wordCount, int shift, long mask) {
    for (int index = 0; index < wordCount; index++) {
      long firstWord = first[index];
      long secondWord = second[index];
      long difference = ((firstWord >>> shift) ^ secondWord) & mask;
      first[index] = firstWord ^ (difference << shift);
      second[index] = secondWord ^ difference;
    }
  }

  private static void xorWords(long[] target, long[] source, int wordCount) {
    for (int index = 0; index < wordCount; index++) {
      target[index] ^= source[index];
    }
  }
}
