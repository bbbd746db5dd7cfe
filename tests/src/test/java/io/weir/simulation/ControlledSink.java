package io.weir.simulation;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkWriter;
import java.io.IOException;
import java.util.List;

/** A sink that answers the planner as the fields of the scenario say. */
record ControlledSink<T>(Sink<T> sink, UpdateScenario scenario) implements Sink<T> {
  @Override
  public int getShardCount() {
    return sink.getShardCount();
  }

  @Override
  public String getDestination() {
    return sink.getDestination();
  }

  @Override
  public SinkEncoder<T> createEncoder() {
    return sink.createEncoder();
  }

  @Override
  public int fetchPartitionCount() throws IOException {
    checkAvailable();
    return sink.fetchPartitionCount();
  }

  @Override
  public boolean fetchHashConsistency() throws IOException {
    checkAvailable();
    return scenario.hashConsistent;
  }

  @Override
  public List<String> listConstraints() {
    return scenario.sinkConstraints;
  }

  @Override
  public List<String> listFields() {
    return scenario.sinkFields;
  }

  @Override
  public ChunkBuilder createChunkBuilder(int partitionCount) {
    return sink.createChunkBuilder(partitionCount);
  }

  @Override
  public SinkWriter claimShard(ConnectorContext context, int shard, ShardClaim claim)
      throws IOException {
    if (!scenario.sinksAcceptClaims) {
      throw new IOException("injected outage");
    }
    return sink.claimShard(context, shard, claim);
  }

  private void checkAvailable() throws IOException {
    if (!scenario.sinksAnswerPlanning) {
      throw new IOException("injected outage");
    }
  }
}
