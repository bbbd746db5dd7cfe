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
   * Returns the sequence after which the writer continues. Any exception refuses the claim. A sink
   * calls it again for each part of the destination that has other progress.
   *
   * @param current the progress of the shard's owner, or null if the destination has none
   */
  long resolveSequence(@Nullable SinkProgress current, History history) throws IOException;

  /**
   * Throws as {@link #resolveSequence} does if {@code current} is from a later attempt. A sink that
   * must fence the owner before it can resolve the sequence calls this first, so that a superseded
   * attempt does not interrupt its successor. {@code current} may be out of date.
   */
  default void checkAttempt(SinkProgress current) throws IOException {}

  /**
   * Returns up to 256 printable ASCII characters, to be stored atomically with the claim and kept
   * as {@link SinkProgress#metadata} through the writer's publications. A sink calls it once, after
   * its last {@link #resolveSequence}. It identifies the chunks, so progress without it matches no
   * checkpoint. Any exception refuses the claim. May block.
   */
  default String createMetadata() throws IOException {
    return "";
  }

  /**
   * Returns true if the writer's first chunks are those that follow {@code progress} of another
   * job, which may have written a part of them.
   */
  default boolean inheritsChunksOf(SinkProgress progress) {
    return false;
  }

  /**
   * Returns false if the writer will never receive the last chunk of {@code progress}: that is
   * known to be published, or the job does not continue its output. A sink need not verify such a
   * chunk.
   */
  default boolean mayHoldChunk(SinkProgress progress) {
    return true;
  }

  /**
   * Returns true if the writer will receive the last chunk of {@code progress} as a committed one,
   * whose publication may have started and was never confirmed. A sink that cannot verify it must
   * refuse the claim unless {@link #isReset}.
   */
  default boolean isPublicationUnconfirmed(SinkProgress progress) {
    return false;
  }

  /** Returns true if the destination has confirmed the last chunk of {@code progress}. */
  default boolean isPublicationConfirmed(SinkProgress progress) {
    return false;
  }

  /** Returns true if an operator has accepted the loss of output that the destination lacks. */
  default boolean isReset() {
    return false;
  }

  /** Returns the command after which {@link #isReset} is true, for an error message. */
  default String formatResetCommand() {
    return "weir job repair reset-sink";
  }
}
