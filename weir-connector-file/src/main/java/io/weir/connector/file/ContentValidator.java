package io.weir.connector.file;

import io.weir.api.connector.InvalidPositionException;
import io.weir.connector.file.ReadPrefix.Fingerprint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a file still starts with the bytes that were read from it. It reads them all again
 * after a restore and after each change. When the same file has grown and its prefix is long, only
 * the tail is compared at once, and the rest within a {@link RecheckBudget}, so that following a
 * file takes linear time. It also checks that the file has not lost unread bytes.
 */
final class ContentValidator {
  private static final int STEP_BYTES = 256 * 1024;

  record Version(@Nullable Object fileKey, long sizeBytes, FileTime modifiedTime) {}

  /** A further pass over the bytes of {@code target}, which a change does not restart. */
  private record Recheck(ReadPrefix prefix, Fingerprint target) {}

  private final int partition;
  private final TextFile file;

  /** The bytes that were read, by this reader or before the restore. */
  private Fingerprint expected;

  /** The last size that was seen, by this reader or before the restore. */
  private long minSizeBytes;

  /** Shorter than {@link #expected} during a validation. */
  private ReadPrefix prefix = new ReadPrefix();

  /** The last version whose size and tail matched. */
  private @Nullable Version checkedVersion;

  /** The version that {@link #prefix} belongs to. */
  private @Nullable Version prefixVersion;

  private @Nullable Recheck recheck;

  /** True if the file has changed since the latest pass started. */
  private boolean changed;

  /**
   * True while the last change has added no bytes. That is a rewrite, or an append that has set the
   * modification time and not yet the size.
   */
  private boolean awaitsRecheck;

  ContentValidator(int partition, TextFile file, Fingerprint expected) {
    this.partition = partition;
    this.file = file;
    this.expected = expected;
  }

  /** Continues from a result of {@link #formatIdentity}, or from the file's start if it is "". */
  static ContentValidator restoreIdentity(int partition, TextFile file, String identity) {
    var validator =
        new ContentValidator(
            partition,
            file,
            identity.isEmpty() ? Fingerprint.EMPTY : Fingerprint.parseText(identity));
    // Release 0.2.0 stored only the 3 fields of the fingerprint.
    String[] fields = identity.split(" ", -1);
    validator.minSizeBytes = fields.length > 3 ? Long.parseLong(fields[3]) : 0;
    return validator;
  }

  String formatIdentity() {
    return expected.formatText() + " " + minSizeBytes;
  }

  Fingerprint getFingerprint() {
    return expected;
  }

  /**
   * Returns the version in which all read bytes were validated, or null if a pass is incomplete.
   */
  @Nullable Version getValidatedVersion() {
    return needsRecheck() || prefix.getLength() < expected.length() ? null : prefixVersion;
  }

  boolean hasSeenSize() {
    return checkedVersion != null || minSizeBytes > 0;
  }

  /** Lets a writer remove or correct the incomplete record that follows the read bytes. */
  void releaseUnreadBytes() {
    minSizeBytes = expected.length();
  }

  /** Throws if the file was longer than {@code sizeBytes}. */
  void checkEnd(long sizeBytes) throws InvalidPositionException {
    checkSize(sizeBytes, expected.length());
    if (sizeBytes < minSizeBytes) {
      throw createFailure(
          "was truncated from %d to sizeBytes=%d, which removed unread bytes: restore them, or use accept-log to continue without them"
              .formatted(minSizeBytes, sizeBytes));
    }
  }

  /** Compares the size and the tail if the file has changed, and returns its size. */
  long checkTail() throws IOException {
    return checkVersion().sizeBytes();
  }

  /** Returns true if the file still has the last bytes that were read. */
  boolean hasReadTail() throws IOException {
    int tailLength = expected.getTailLength();
    return file.fetchSize() >= expected.length()
        && ReadPrefix.computeChecksum(file.readBytes(expected.length() - tailLength, tailLength))
            == expected.tailChecksum();
  }

  static Version fetchVersion(Path path) throws IOException {
    var attributes = Files.readAttributes(path, BasicFileAttributes.class);
    return new Version(attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
  }

  private Version checkVersion() throws IOException {
    Version current = fetchVersion(file.path);
    if (!current.equals(checkedVersion)) {
      checkSize(current.sizeBytes(), expected.length());
      if (!hasReadTail()) {
        throw createMismatch();
      }
      checkEnd(current.sizeBytes());
      minSizeBytes = current.sizeBytes();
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
    if (prefixVersion != null && checkedVersion != null && !checkedVersion.equals(prefixVersion)) {
      recordChange(prefixVersion, checkedVersion);
    }
    prefixVersion = checkedVersion;
    if (prefix.getLength() < expected.length() && !compareStep(prefix, expected)) {
      return false;
    }
    if (awaitsRecheck && needsRecheck()) {
      runRecheckStep();
      return false;
    }
    if (prefix.getLength() < offset) {
      readStep(prefix, offset);
      expected = prefix.getFingerprint();
    }
    return prefix.getLength() >= offset;
  }

  /** Returns true if it has read a part of a grown file again. Call {@link #validateTo} first. */
  boolean continueRecheck(RecheckBudget budget) throws IOException {
    if (!needsRecheck() || !budget.allowsStep()) {
      return false;
    }
    long startNanos = System.nanoTime();
    runRecheckStep();
    budget.chargeStep(startNanos);
    return true;
  }

  /** Permits {@link #extendTo} until {@link #releaseTail}. */
  void loadTail() throws IOException {
    loadTail(prefix);
  }

  void releaseTail() {
    prefix.releaseTail();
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

  private void recordChange(Version earlier, Version current) {
    changed =
        Objects.equals(current.fileKey(), earlier.fileKey()) && expected.length() > STEP_BYTES;
    awaitsRecheck = current.sizeBytes() <= earlier.sizeBytes();
    if (!changed) {
      prefix = new ReadPrefix();
      recheck = null;
    }
  }

  private boolean needsRecheck() {
    return changed || recheck != null;
  }

  private void runRecheckStep() throws IOException {
    if (recheck == null) {
      recheck = new Recheck(new ReadPrefix(), expected);
      changed = false;
    }
    if (compareStep(recheck.prefix(), recheck.target())) {
      recheck = null;
    }
  }

  /** Returns true once {@code partial} is complete and equals {@code target}. */
  private boolean compareStep(ReadPrefix partial, Fingerprint target) throws IOException {
    readStep(partial, target.length());
    if (partial.getLength() < target.length()) {
      return false;
    }
    if (!partial.getFingerprint().equals(target)) {
      prefix = new ReadPrefix();
      throw createMismatch();
    }
    return true;
  }

  private void readStep(ReadPrefix partial, long endOffset) throws IOException {
    checkSize(file.fetchSize(), endOffset);
    int length = (int) Math.min(STEP_BYTES, endOffset - partial.getLength());
    loadTail(partial);
    partial.appendBytes(file.readBytes(partial.getLength(), length), 0, length);
    partial.releaseTail();
  }

  private void loadTail(ReadPrefix partial) throws IOException {
    if (!partial.loadTail(file)) {
      prefix = new ReadPrefix();
      recheck = null;
      throw createMismatch();
    }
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

  InvalidPositionException createFailure(String detail) {
    return new InvalidPositionException(
        partition, InvalidPositionException.Reason.LOG_CHANGED, "file=" + file.path + " " + detail);
  }
}
