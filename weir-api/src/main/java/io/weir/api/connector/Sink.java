package io.weir.api.connector;

import java.io.IOException;
import java.util.List;

/**
 * An exactly-once destination with a fixed number of shards. Constructing one performs no I/O.
 *
 * <p>Upstream tasks encode records. They or the shard pack a shard's records into chunks, which are
 * numbered from 1, stored in a checkpoint and published after that checkpoint commits. A job from a
 * savepoint continues the numbers.
 */
public interface Sink<T> {
  /** Returns the shard count, which must not change during the life of a job. */
  int getShardCount();

  /**
   * Returns this sink with {@code count} shards, or unchanged if it does not let the runtime
   * choose. The runtime passes the same value for the life of a job.
   */
  default Sink<T> withDefaultShardCount(int count) {
    return this;
  }

  /**
   * Returns false if any shard may take any record, in any order. Each upstream task then packs its
   * own chunks and sends them to one shard, in its own worker if there is one, and the encoder's
   * hash is ignored.
   */
  default boolean isKeyed() {
    return true;
  }

  /**
   * Names the destination, such as {@code topic=alerts}, or returns "". An update that changes it
   * is refused, so it contains no address that may change. It must contain no secret. Performs no
   * I/O.
   */
  default String getDestination() {
    return "";
  }

  /** Creates an encoder for one upstream task, without I/O. */
  SinkEncoder<T> createEncoder();

  /**
   * Checks the destination at submission and returns its partition count, or 1 if it has no
   * partitions. May block.
   */
  int fetchPartitionCount() throws IOException;

  /** Checks the destination's servers, like {@link Source#checkConnection}. */
  default void checkConnection() throws IOException {}

  /**
   * Returns false if the destination may consider keys with different hashes equal, or if their
   * records depend on each other. Then all records go to shard 0, so that they keep their order.
   * Called at submission and at each update. May block.
   */
  default boolean fetchHashConsistency() throws IOException {
    return true;
  }

  /**
   * Describes what the encoder's hash depends on, or returns "" if that is unknown. An update that
   * changes it takes effect only once all output is published, since keys move to other shards.
   * Performs no I/O.
   */
  default String describeHash() {
    return "";
  }

  /**
   * Describes what the destination needs besides its fields, such as a unique key. An update that
   * changes them is accepted only after a check of the destination. Performs no I/O.
   */
  default List<String> listConstraints() {
    return List.of();
  }

  /**
   * Describes the types of the fields' values. An update that changes them is accepted only after a
   * check of the destination. Performs no I/O.
   */
  default List<String> listFieldTypes() {
    return List.of();
  }

  /** Returns the names of the destination's fields that each record needs, without I/O. */
  default List<String> listFields() {
    return List.of();
  }

  /**
   * Returns those {@code names}, from {@link #listFields} before an update, that the destination
   * lacks. If there are any, the update takes effect only once all output is published. May block.
   */
  default List<String> fetchMissingFields(List<String> names) throws IOException {
    return List.of();
  }

  /** Creates a chunk builder for one task, without I/O. Its chunks may go to different shards. */
  ChunkBuilder createChunkBuilder(int partitionCount);

  /**
   * Opens a shard's writer. Reads the progress under the job name and operator id of {@code
   * context}, and passes it to {@code claim}. Then durably replaces it with the job sequence and
   * attempt of {@code context}, and the sequence and metadata from {@code claim}. No other writer
   * may publish after that read, unless this call fails. May block.
   *
   * <p>An exception from {@code claim} must reach the caller, and leave the progress unchanged.
   *
   * @throws IOException on a transient error; the runtime retries. An unchecked exception fails the
   *     job.
   */
  SinkWriter claimShard(ConnectorContext context, int shard, ShardClaim claim) throws IOException;
}
