package io.weir.api.connector;

/**
 * What a destination records with a shard's output.
 *
 * @param jobSequence that of the job that owns the shard
 * @param attempt the last attempt of that job to claim the shard
 * @param sequence the number of that job's last published chunk, or 0
 * @param metadata from {@link ShardClaim#createMetadata} of that job's last claim
 */
public record SinkProgress(long jobSequence, int attempt, long sequence, String metadata) {
  /** Creates progress without metadata. */
  public SinkProgress(long jobSequence, int attempt, long sequence) {
    this(jobSequence, attempt, sequence, "");
  }
}
