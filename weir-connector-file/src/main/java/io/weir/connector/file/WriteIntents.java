package io.weir.connector.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The publications of one job and shard that may still reach a segment, as empty files with the
 * sequence of their last chunk. A writer adds one and then checks its claim, and a claim fences the
 * writer and then reads them. So either the writer does not write, or the claim knows that it may.
 */
record WriteIntents(Path progressDirectory, String shardName) {
  void addIntent(long lastSequence) throws IOException {
    Files.write(getFile(lastSequence), new byte[0]);
  }

  void removeIntent(long lastSequence) throws IOException {
    Files.deleteIfExists(getFile(lastSequence));
  }

  void removeIntentsUpTo(long maxSequence) throws IOException {
    for (long sequence : listSequences()) {
      if (sequence <= maxSequence) {
        removeIntent(sequence);
      }
    }
  }

  /** Returns 0 if there is no intent. */
  long findLastSequence() throws IOException {
    return listSequences().stream().reduce(0L, Math::max);
  }

  private List<Long> listSequences() throws IOException {
    return ProgressFiles.listMatches(
            progressDirectory, Pattern.quote(getPrefix()) + "([0-9]{1,18})")
        .stream()
        .map(name -> Long.parseLong(name.group(1)))
        .toList();
  }

  private Path getFile(long lastSequence) {
    return progressDirectory.resolve(getPrefix() + lastSequence);
  }

  private String getPrefix() {
    return "intent@" + shardName + "@";
  }
}
