package io.weir.api.connector;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * A writer that prepares a checkpoint's output in several calls, so that neither the heap nor the
 * time of the snapshot limits how much precedes the commit.
 */
public interface IncrementalWriter extends PipelinedWriter {
  /**
   * Like {@link #prepareChunks}, for {@code chunks} that follow the published or prepared ones. All
   * prepared chunks commit with one checkpoint, which may not have begun yet. The next {@link
   * #publishChunks} follows the announcement of that commit, and may have only the first of them.
   *
   * @param timeout the time after which the call starts no further write
   * @return false if some chunks were not written. No call then follows for that checkpoint.
   */
  boolean appendChunks(List<byte[]> chunks, long lastSequence, Duration timeout) throws IOException;

  /** Discards the prepared chunks, whose commit is late. The writer remains usable. */
  void discardChunks() throws IOException;

  /** Also called after each publication, which may have included later chunks. */
  @Override
  long getPublishedSequence();
}
