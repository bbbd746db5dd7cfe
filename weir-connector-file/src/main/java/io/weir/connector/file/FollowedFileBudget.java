package io.weir.connector.file;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Limits the heap that the readers of a process keep for followed files, whose count only grows.
 * The sizes are measured in journal/bugs/followed-files-exhaust-heap.md. Thread-safe.
 */
final class FollowedFileBudget {
  /** Two thirds of the heap above that of the JVM and the libraries. */
  static final FollowedFileBudget PROCESS =
      new FollowedFileBudget((Runtime.getRuntime().maxMemory() - (16 << 20)) / 3 * 2);

  /** In each reader: the path, a rotation sample, and the same path in a new listing. */
  private static final int LISTED_FILE_BYTES = 300;

  private static final int BYTES_PER_PATH_CHARACTER = 3;

  /** In the file's own task: its position, fingerprint, log time and report. */
  private static final int OPEN_FILE_BYTES = 1400;

  private static final long POLL_INTERVAL_MILLIS = 20;

  private final long maxBytes;

  /** Weak, since a task whose restore fails may not close its reader. */
  private final Map<Object, Long> bytesByReader = new WeakHashMap<>();

  private long usedBytes;

  FollowedFileBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * Returns the most files of {@code directory} that fit one worker with two readers. More workers
   * do not raise it: each holds all names and identities before its readers reserve anything.
   */
  int computeMaxFileCount(Path directory) {
    long fileBytes = 2 * estimateListedBytes(directory) + OPEN_FILE_BYTES;
    return Math.clamp(maxBytes / fileBytes, 1, Integer.MAX_VALUE);
  }

  /**
   * Replaces the reservation of {@code reader}. Throws an IllegalStateException, and leaves it
   * none, if that still exceeds the budget after {@code timeout}.
   */
  synchronized void reserveFiles(
      Object reader, Path lastFile, int listedCount, int openCount, Duration timeout) {
    long requiredBytes =
        listedCount * estimateListedBytes(lastFile) + (long) openCount * OPEN_FILE_BYTES;
    releaseFiles(reader);
    if (requiredBytes > maxBytes || !awaitFreeBytes(requiredBytes, timeout)) {
      throw new IllegalStateException(
          "directory=%s has fileCount=%d, and the files that this worker follows exceed maxHeapBytes=%d: raise --worker-memory, or spread the source over more workers"
              .formatted(lastFile.getParent(), listedCount, maxBytes));
    }
    bytesByReader.put(reader, requiredBytes);
    usedBytes += requiredBytes;
  }

  synchronized void releaseFiles(Object reader) {
    Long reservedBytes = bytesByReader.remove(reader);
    usedBytes -= reservedBytes == null ? 0 : reservedBytes;
  }

  /** Returns false if {@code requiredBytes} are not free in time. */
  private boolean awaitFreeBytes(long requiredBytes, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (usedBytes + requiredBytes > maxBytes) {
      usedBytes = bytesByReader.values().stream().mapToLong(Long::longValue).sum();
      if (usedBytes + requiredBytes <= maxBytes) {
        break;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      try {
        // The collection of an unclosed reader sends no notification.
        wait(POLL_INTERVAL_MILLIS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return false;
      }
    }
    return true;
  }

  private static long estimateListedBytes(Path path) {
    return LISTED_FILE_BYTES + (long) BYTES_PER_PATH_CHARACTER * path.toString().length();
  }
}
