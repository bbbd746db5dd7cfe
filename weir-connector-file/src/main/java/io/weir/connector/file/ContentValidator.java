package io.weir.connector.file;

import io.weir.api.connector.InvalidPositionException;
import io.weir.connector.file.ReadPrefix.Fingerprint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a file still starts with the bytes that were read from it. It reads them all again
 * after a restore and after each change, except that it compares only the tail of a long prefix
 * when the same file has grown, so that following a file takes linear time.
 */
final class ContentValidator {
  private static final int STEP_BYTES = 256 * 1024;

  private record Version(@Nullable Object fileKey, long sizeBytes, FileTime modifiedTime) {
    boolean extendsVersion(Version earlier) {
      return Objects.equals(fileKey, earlier.fileKey) && sizeBytes > earlier.sizeBytes;
    }
  }

  private final int partition;
  private final TextFile file;

  /** The bytes that were read, by this reader or before the restore. */
  private Fingerprint expected;

  /** Shorter than {@link #expected} during a validation. */
  private ReadPrefix prefix = new ReadPrefix();

  /** The last version whose size and tail matched. */
  private @Nullable Version checkedVersion;

  /** The version that {@link #prefix} belongs to. */
  private @Nullable Version prefixVersion;

  ContentValidator(int partition, TextFile file, Fingerprint expected) {
    this.partition = partition;
    this.file = file;
    this.expected = expected;
  }

  Fingerprint getFingerprint() {
    return expected;
  }

  /** Compares the size and the tail if the file has changed, and returns its size. */
  long checkTail() throws IOException {
    return checkVersion().sizeBytes();
  }

  private Version checkVersion() throws IOException {
    var attributes = Files.readAttributes(file.path, BasicFileAttributes.class);
    var current =
        new Version(attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
    if (!current.equals(checkedVersion)) {
      checkSize(current.sizeBytes(), expected.length());
      int tailLength = expected.getTailLength();
      if (ReadPrefix.computeChecksum(file.readBytes(expected.length() - tailLength, tailLength))
          != expected.tailChecksum()) {
        throw createMismatch();
      }
      checkedVersion = current;
    }
    return current;
  }

  /**
   * Reads a bounded part of what is not validated yet, and returns true once all bytes before
   * {@code offset} are. Bytes beyond the fingerprint become part of it. Call {@link #checkTail}
   * first.
   */
  boolean validateTo(long offset) throws IOException {
    if (prefixVersion != null
        && checkedVersion != null
        && !checkedVersion.equals(prefixVersion)
        && (!checkedVersion.extendsVersion(prefixVersion) || expected.length() <= STEP_BYTES)) {
      prefix = new ReadPrefix();
    }
    prefixVersion = checkedVersion;
    if (prefix.getLength() < expected.length()) {
      readStep(expected.length());
      if (prefix.getLength() < expected.length()) {
        return false;
      }
      if (!prefix.getFingerprint().equals(expected)) {
        prefix = new ReadPrefix();
        throw createMismatch();
      }
    }
    if (prefix.getLength() < offset) {
      readStep(offset);
      expected = prefix.getFingerprint();
    }
    return prefix.getLength() >= offset;
  }

  /**
   * Extends the fingerprint to {@code endOffset}.
   *
   * @param array the bytes from {@code arrayOffset}, up to which the file is validated
   */
  void extendTo(long endOffset, byte[] array, long arrayOffset) {
    if (endOffset > prefix.getLength()) {
      prefix.appendBytes(
          array, (int) (prefix.getLength() - arrayOffset), (int) (endOffset - arrayOffset));
      expected = prefix.getFingerprint();
    }
  }

  private void readStep(long endOffset) throws IOException {
    checkSize(Files.size(file.path), endOffset);
    int length = (int) Math.min(STEP_BYTES, endOffset - prefix.getLength());
    prefix.appendBytes(file.readBytes(prefix.getLength(), length), 0, length);
  }

  private void checkSize(long sizeBytes, long offset) throws InvalidPositionException {
    if (sizeBytes < offset) {
      throw createFailure(
          "was truncated to sizeBytes=" + sizeBytes + ", below the read offset=" + offset);
    }
  }

  private InvalidPositionException createMismatch() {
    return createFailure(
        "was replaced or rewritten: its content before offset=%d is not what the job has read"
            .formatted(expected.length()));
  }

  private InvalidPositionException createFailure(String detail) {
    return new InvalidPositionException(
        partition, InvalidPositionException.Reason.LOG_CHANGED, "file=" + file.path + " " + detail);
  }
}
