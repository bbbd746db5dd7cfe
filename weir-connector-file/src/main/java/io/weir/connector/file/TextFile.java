package io.weir.connector.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Reads a file in blocks of whole lines. It keeps no descriptor open between calls. */
final class TextFile {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  final Path path;
  final boolean following;
  private long countedOffset;
  private long lineNumber = 1;
  private int lastCountedByte;

  /** If {@code following}, the file may grow, so a last line without a line break is not read. */
  TextFile(Path path, boolean following) {
    this.path = path;
    this.following = following;
  }

  static boolean isLineBreak(byte value) {
    return value == '\n' || value == '\r';
  }

  long fetchSize() throws IOException {
    return Files.size(path);
  }

  /** Reads the whole lines in the {@code maxLength} bytes from {@code offset}. */
  Block readBlock(long offset, int maxLength) throws IOException {
    long sizeBytes = Files.size(path);
    if (sizeBytes < offset) {
      throw new IOException(
          "it was truncated to sizeBytes=" + sizeBytes + ", below the read offset=" + offset);
    }
    byte[] array = readBytes(offset, (int) Math.min(maxLength, sizeBytes - offset));
    boolean last = !following && offset + array.length == sizeBytes;
    int length = array.length;
    while (!last && length > 0 && !isLineBreak(array[length - 1])) {
      length--;
    }
    return new Block(array, length, last);
  }

  /** Returns the offset after a byte order mark. */
  int findTextStart() throws IOException {
    byte[] start = readBytes(0, (int) Math.min(Files.size(path), 4));
    for (byte value : start) {
      if (value == 0 || value == (byte) 0xFF || value == 0x1F || value == 0x03) {
        throw new IOException("it is UTF-16, compressed or binary: save it as UTF-8 text");
      }
    }
    return Arrays.mismatch(start, BYTE_ORDER_MARK) == BYTE_ORDER_MARK.length
            || Arrays.equals(start, BYTE_ORDER_MARK)
        ? BYTE_ORDER_MARK.length
        : 0;
  }

  /**
   * Returns the line of {@code offset}, or 0 if the file is unreadable. Lines are counted only
   * here, from the previous call's offset, so that a restore need not read the file from its start.
   */
  long findLineNumber(long offset) {
    try (var input = Files.newInputStream(path)) {
      input.skipNBytes(countedOffset);
      while (countedOffset < offset) {
        int length = (int) Math.min(1 << 16, offset - countedOffset);
        for (byte value : input.readNBytes(length)) {
          lineNumber += value == '\r' || (value == '\n' && lastCountedByte != '\r') ? 1 : 0;
          lastCountedByte = value;
        }
        countedOffset += length;
      }
      return lineNumber;
    } catch (IOException _) {
      return 0;
    }
  }

  /** Returns the offset after the last line that {@link #readBlock} would return. */
  long findEndOffset() throws IOException {
    long sizeBytes = Files.size(path);
    long offset = Math.max(0, sizeBytes - FileSource.MAX_RECORD_BYTES);
    return offset + readBlock(offset, FileSource.MAX_RECORD_BYTES).length();
  }

  byte[] readBytes(long offset, int length) throws IOException {
    var buffer = ByteBuffer.allocate(length);
    if (length > 0) {
      try (var channel = FileChannel.open(path)) {
        while (buffer.hasRemaining()) {
          if (channel.read(buffer, offset + buffer.position()) < 0) {
            throw new IOException("it was truncated while it was read");
          }
        }
      }
    }
    return buffer.array();
  }
}
