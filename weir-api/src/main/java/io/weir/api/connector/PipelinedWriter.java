package io.weir.api.connector;

/**
 * A writer that writes later chunks while it still publishes earlier ones. Announcements come from
 * another thread, at any time, and must not block. They are hints: any may be omitted, and each
 * chunk still reaches {@link #publishChunks}.
 */
public interface PipelinedWriter extends SinkWriter {
  /**
   * Reports a {@code chunk} that a checkpoint has staged. It may be written, but must stay
   * invisible until it is committed. {@link #confirmPublication} and {@link #close} discard such a
   * write.
   */
  void announceChunk(byte[] chunk, long sequence);

  /**
   * Reports that the chunks up to {@code sequence} are committed. A publication of earlier chunks
   * may include them; their own then has nothing to do.
   */
  void announceCommit(long sequence);
}
