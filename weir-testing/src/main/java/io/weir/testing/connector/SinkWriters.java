package io.weir.testing.connector;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.FencedException;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkWriter;
import java.io.IOException;

/** Opens a sink's writers in a test, without a job. */
public final class SinkWriters {
  private SinkWriters() {}

  /**
   * Claims {@code shard} without metadata. The writer continues the progress of its own job, and
   * otherwise starts at sequence 0.
   *
   * @throws FencedException if a later job or attempt owns the shard
   */
  public static SinkWriter openWriter(Sink<?> sink, ConnectorContext context, int shard)
      throws IOException {
    return sink.claimShard(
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
