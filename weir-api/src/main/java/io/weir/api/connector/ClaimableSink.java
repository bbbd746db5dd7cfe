package io.weir.api.connector;

import java.io.IOException;

/**
 * A sink that lets the runtime check and set a shard's progress. The runtime can then tell absent
 * progress from none published, refuse a job without disturbing the shard's owner, and take a shard
 * back from a later job.
 */
public interface ClaimableSink<T> extends Sink<T> {
  /**
   * Reads the progress under the job name and operator id of {@code context}, and passes it to
   * {@code claim}. Then durably replaces it with the job sequence and attempt of {@code context}
   * and the sequence that {@code claim} returned, which the writer reports as published. No other
   * writer may publish after that read, unless this call fails. May block.
   *
   * <p>An exception from {@code claim} must reach the caller, and leave the progress unchanged.
   *
   * @throws IOException on a transient error; the runtime retries
   */
  SinkWriter claimShard(ConnectorContext context, int shard, ShardClaim claim) throws IOException;

  @Override
  default SinkWriter openWriter(ConnectorContext context, int shard) throws IOException {
    return claimShard(
        context,
        shard,
        (current, _) -> {
          if (current == null || current.jobSequence() < context.jobSequence()) {
            return 0;
          }
          if (current.jobSequence() > context.jobSequence()
              || current.attempt() > context.attempt()) {
            throw new FencedException("a later job or attempt owns the shard: " + current);
          }
          return current.sequence();
        });
  }
}
