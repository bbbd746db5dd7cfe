package io.weir.api.connector;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Decides from a shard's stored progress whether a writer may claim it, and where it continues. */
@FunctionalInterface
public interface ShardClaim {
  /** Reads the progress of jobs that owned a shard earlier. Called rarely, so it may be slow. */
  @FunctionalInterface
  interface History {
    /** Returns the last progress of the job {@code jobSequence}, or null if none is retained. */
    @Nullable SinkProgress findProgress(long jobSequence) throws IOException;
  }

  /**
   * Returns the sequence after which the writer continues. Any exception refuses the claim.
   *
   * @param current the progress of the shard's owner, or null if the destination has none
   */
  long resolveSequence(@Nullable SinkProgress current, History history) throws IOException;
}
