package io.weir.connector.file;

import java.util.Arrays;
import java.util.zip.CRC32C;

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
  private byte[] tail = new byte[0];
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

  void appendBytes(byte[] array, int start, int end) {
    checksum.update(array, start, end - start);
    int addedLength = Math.min(end - start, TAIL_BYTES);
    int retainedLength = Math.min(tail.length, TAIL_BYTES - addedLength);
    tail = Arrays.copyOfRange(tail, tail.length - retainedLength, tail.length + addedLength);
    System.arraycopy(array, end - addedLength, tail, retainedLength, addedLength);
    fingerprint =
        new Fingerprint(getLength() + end - start, checksum.getValue(), computeChecksum(tail));
  }
}
