package io.weir.connector.file;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The running checksum of the first bytes of a file. */
final class ReadPrefix {
  private static final int TAIL_BYTES = 4096;

  /**
   * Identifies the first {@code length} bytes of a file. Checkpoints store its text.
   *
   * @param tailChecksum covers only the last {@link #getTailLength} of them
   */
  record Fingerprint(long length, long checksum, long tailChecksum) {
    static final Fingerprint EMPTY = new Fingerprint(0, 0, 0);

    static Fingerprint parseText(String text) {
      long[] fields = Arrays.stream(text.split(" ", -1), 0, 3).mapToLong(Long::parseLong).toArray();
      return new Fingerprint(fields[0], fields[1], fields[2]);
    }

    String formatText() {
      return length + " " + checksum + " " + tailChecksum;
    }

    int getTailLength() {
      return (int) Math.min(length, TAIL_BYTES);
    }
  }

  private final CRC32C checksum = new CRC32C();

  /** Null while it is released. */
  private byte @Nullable [] tail = new byte[0];

  private Fingerprint fingerprint = Fingerprint.EMPTY;

  static long computeChecksum(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }

  long getLength() {
    return fingerprint.length();
  }

  Fingerprint getFingerprint() {
    return fingerprint;
  }

  /** Frees the heap of the last bytes, until {@link #loadTail}. */
  void releaseTail() {
    tail = null;
  }

  /** Reads the released bytes again. Returns false if {@code file} now has others. */
  boolean loadTail(TextFile file) throws IOException {
    if (tail == null) {
      int length = fingerprint.getTailLength();
      byte[] bytes = file.readBytes(getLength() - length, length);
      tail = computeChecksum(bytes) == fingerprint.tailChecksum() ? bytes : null;
    }
    return tail != null;
  }

  /** The tail must not be released. */
  void appendBytes(byte[] array, int start, int end) {
    byte[] previous = requireNonNull(tail);
    checksum.update(array, start, end - start);
    int addedLength = Math.min(end - start, TAIL_BYTES);
    int retainedLength = Math.min(previous.length, TAIL_BYTES - addedLength);
    tail =
        Arrays.copyOfRange(
            previous, previous.length - retainedLength, previous.length + addedLength);
    System.arraycopy(array, end - addedLength, tail, retainedLength, addedLength);
    fingerprint =
        new Fingerprint(getLength() + end - start, checksum.getValue(), computeChecksum(tail));
  }
}
