package io.weir.connector.file;

import io.weir.api.connector.InvalidPositionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Refuses a new file that has taken over the content of a listed one, whichever task reads that.
 * Its task fails only if it has seen that content, and cannot name the new file.
 */
final class RotationDetector {
  private static final int TAIL_BYTES = 1024;
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private record Sample(ContentValidator.Version version, long tailChecksum) {
    boolean isContainedIn(Path file) throws IOException {
      return Files.size(file) >= version.sizeBytes()
          && computeTailChecksum(file, version.sizeBytes()) == tailChecksum;
    }

    boolean hasFileKey(ContentValidator.Version other) {
      return Objects.equals(version.fileKey(), other.fileKey());
    }
  }

  /**
   * The last sample before a file was replaced or rewritten.
   *
   * @param extended true if the file still has that content, as it does if that is only a header
   */
  private record Replacement(Sample sample, boolean extended) {}

  private final Map<Integer, Sample> samples = new HashMap<>();
  private final Map<Integer, Replacement> replacements = new HashMap<>();
  private int fileCount;
  private long sampleNanos;

  /** {@code files} must start with those of the previous call. */
  void checkFiles(List<Path> files) throws IOException {
    if (files.size() == fileCount && System.nanoTime() - sampleNanos < SAMPLE_INTERVAL_NANOS) {
      return;
    }
    for (int partition = 0; partition < files.size(); partition++) {
      updateSample(partition, files.get(partition));
    }
    sampleNanos = System.nanoTime();
    for (Path added : files.subList(fileCount, files.size())) {
      for (Map.Entry<Integer, Replacement> entry : replacements.entrySet()) {
        Sample sample = entry.getValue().sample();
        // A file key alone proves nothing, since a file system reuses those of removed files.
        if ((!entry.getValue().extended()
                || sample.hasFileKey(ContentValidator.fetchVersion(added)))
            && sample.isContainedIn(added)) {
          throw new InvalidPositionException(
              entry.getKey(),
              InvalidPositionException.Reason.LOG_CHANGED,
              "file=%s was replaced or rewritten: its earlier content is now in file=%s"
                  .formatted(files.get(entry.getKey()), added));
        }
      }
    }
    fileCount = files.size();
  }

  private void updateSample(int partition, Path file) {
    Sample earlier = samples.get(partition);
    try {
      ContentValidator.Version version = ContentValidator.fetchVersion(file);
      if (earlier != null && earlier.version().equals(version)) {
        return;
      }
      var current = new Sample(version, computeTailChecksum(file, version.sizeBytes()));
      if (earlier != null) {
        boolean extended = earlier.isContainedIn(file);
        // A longer replacement is how rsync appends. If it is a rotation, the file's own task
        // fails.
        if (!extended
            || (!earlier.hasFileKey(version)
                && version.sizeBytes() == earlier.version().sizeBytes())) {
          replacements.put(partition, new Replacement(earlier, extended));
        }
      }
      samples.put(partition, current);
    } catch (IOException _) {
      // The file's own task reports the error, and the earlier sample stays.
    }
  }

  private static long computeTailChecksum(Path file, long endOffset) throws IOException {
    int length = (int) Math.min(endOffset, TAIL_BYTES);
    return ReadPrefix.computeChecksum(
        new TextFile(file, true).readBytes(endOffset - length, length));
  }
}
