package io.weir.api.connector;

import java.io.IOException;
import java.util.List;

/** Publishes one shard's chunks. Calls are serialized and may block. */
public interface SinkWriter extends AutoCloseable {
  /** Returns the sequence that the writer's claim has recorded. Called once, after the claim. */
  long getPublishedSequence();

  /**
   * May start to write {@code chunks}, whose checkpoint has not committed yet, so that less work
   * follows the commit. Nothing may become visible. The next call is {@link #publishChunks} with
   * these chunks and possibly later ones, or {@link #close}, which discards them.
   *
   * @throws IOException on any failure; the runtime closes this writer and opens another
   */
  default void prepareChunks(List<byte[]> chunks, long lastSequence) throws IOException {}

  /**
   * Atomically makes {@code chunks} visible and records {@code lastSequence}, the number of the
   * last one. It may do so in several such steps, each with the next whole chunks. It must not
   * modify the arrays.
   *
   * @throws FencedException if a later attempt has published
   * @throws RecordRefusedException if the destination refuses a record, whose chunk is not
   *     published
   * @throws IOException if the outcome is a failure or unknown; the runtime closes this writer and
   *     opens another. An unchecked exception fails the job.
   */
  void publishChunks(List<byte[]> chunks, long lastSequence) throws IOException;

  /**
   * Publishes one chunk like {@link #publishChunks}, without the records that the destination
   * refuses. It passes those to {@code diverter}, in one call, before anything becomes visible.
   * Called only at an operator's request, after a {@link RecordRefusedException} of an earlier
   * writer, and with no chunks prepared.
   */
  default void publishAcceptedRecords(byte[] chunk, long sequence, RecordDiverter diverter)
      throws IOException {
    throw new UnsupportedOperationException(getClass().getName() + " cannot divert records");
  }

  /**
   * Called when no publication has followed the last one for a second, and before a job ends or
   * stops, for a destination that makes it visible asynchronously. Chunks may be prepared at that
   * time.
   *
   * @throws IOException if opening another writer is needed to make it visible
   */
  default void confirmPublication() throws IOException {}

  @Override
  void close();
}
