package io.weir.connector.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The empty file that names a shard's owner while former owners have progress files too. Without
 * it, the loss of the owner's progress file would make one of those look current.
 */
record OwnerMarkers(Path progressDirectory, String sinkId, int shard, String jobName) {
  /** Returns the job sequences, of which there are several only after an interrupted claim. */
  List<Long> listOwners() throws IOException {
    if (Files.notExists(progressDirectory)) {
      return List.of();
    }
    return ProgressFiles.listMatches(
            progressDirectory, Pattern.quote(getPrefix()) + "([0-9]{1,18})")
        .stream()
        .map(name -> Long.parseLong(name.group(1)))
        .toList();
  }

  /** Replaces the markers of {@code formerOwners}. */
  void recordOwner(long jobSequence, List<Long> formerOwners) throws IOException {
    Files.write(getFile(jobSequence), new byte[0]);
    for (long former : formerOwners) {
      if (former != jobSequence) {
        Files.deleteIfExists(getFile(former));
      }
    }
    SegmentWriter.syncDirectory(progressDirectory);
  }

  private Path getFile(long jobSequence) {
    return progressDirectory.resolve(getPrefix() + jobSequence);
  }

  private String getPrefix() {
    return "owner@%s@%s@%s@".formatted(sinkId, shard, jobName);
  }
}
