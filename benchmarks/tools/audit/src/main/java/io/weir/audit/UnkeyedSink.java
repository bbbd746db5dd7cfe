package io.weir.audit;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkWriter;
import java.io.IOException;

/** Makes {@code sink} unkeyed, so that the audit needs no file system that all machines share. */
record UnkeyedSink<T>(Sink<T> sink) implements Sink<T> {
  @Override
  public boolean isKeyed() {
    return false;
  }

  @Override
  public int getShardCount() {
    return sink.getShardCount();
  }

  @Override
  public SinkEncoder<T> createEncoder() {
    return sink.createEncoder();
  }

  @Override
  public int fetchPartitionCount() throws IOException {
    return sink.fetchPartitionCount();
  }

  @Override
  public ChunkBuilder createChunkBuilder(int partitionCount) {
    return sink.createChunkBuilder(partitionCount);
  }

  @Override
  public SinkWriter claimShard(ConnectorContext context, int shard, ShardClaim claim)
      throws IOException {
    return sink.claimShard(context, shard, claim);
  }
}
