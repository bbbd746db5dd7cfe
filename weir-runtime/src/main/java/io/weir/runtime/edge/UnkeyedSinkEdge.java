package io.weir.runtime.edge;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.io.ByteWriter;
import io.weir.protocol.job.JobPlan;
import io.weir.runtime.channel.OutputChannel;
import io.weir.runtime.record.Records;
import io.weir.state.ScratchBuffers;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Packs a task's records into chunks for one shard of an unkeyed sink. Unlike {@link SinkEdge}, the
 * JIT compiler may inline it into the producer, and can then remove the allocation of a record.
 */
final class UnkeyedSinkEdge extends OutputEdge {
  /** Keeps most uncompressed chunks below half of the largest credit window, so in one frame. */
  private static final int MAX_CHUNK_INPUT_BYTES = 192 * 1024;

  private final SinkEncoder<Object> encoder;
  private final ChunkBuilder builder;
  private final long maxInputBytes;
  private final OutputChannel channel;
  private ByteWriter encoded = recordLimit.createBuffer();
  private int builderBytes;
  private int builderRecordCount;

  /** The size of the latest chunk, divided by that of its records. */
  private double packingRatio = 1;

  @SuppressWarnings("unchecked")
  UnkeyedSinkEdge(EdgeSetup setup, ProgressSource progress, Sink<?> sink) {
    super(setup, progress);
    encoder = ((Sink<Object>) sink).createEncoder();
    builder = sink.createChunkBuilder(setup.getTargetVertex().partitionCount());
    maxInputBytes = Math.min(MAX_CHUNK_INPUT_BYTES, setup.channelMemoryBytes() / 4);
    JobPlan.Edge edge = setup.getPlannedEdge();
    var workerIndexes = setup.context().deployment().placement().workerIndexes();
    int shard =
        selectLocalShard(
            workerIndexes.get(edge.sourceVertex()),
            setup.context().getTaskIndex(),
            workerIndexes.get(edge.targetVertex()));
    channel = channels[shard];
  }

  /** Spreads a worker's tasks over its shards, or over all shards if it has none. */
  static int selectLocalShard(
      List<Integer> taskWorkers, int taskIndex, List<Integer> shardWorkers) {
    int worker = taskWorkers.get(taskIndex);
    int[] localShards =
        IntStream.range(0, shardWorkers.size())
            .filter(shard -> shardWorkers.get(shard) == worker)
            .toArray();
    int localRank = Collections.frequency(taskWorkers.subList(0, taskIndex), worker);
    return localShards.length == 0
        ? taskIndex % shardWorkers.size()
        : localShards[localRank % localShards.length];
  }

  @Override
  void writeRecord(Object value) {
    encoded.setPosition(0);
    var _ = encoder.encodeRecord(value, encoded);
    builder.addRecord(encoded.getArray(), 0, encoded.getPosition());
    builderRecordCount++;
    builderBytes += encoded.getPosition() + 1;
    encoded = ScratchBuffers.recycleBuffer(encoded);
    if (builderBytes >= maxInputBytes) {
      sendChunk();
    }
  }

  @Override
  public long estimateOutputBytes() {
    return super.estimateOutputBytes() + (long) (packingRatio * builderBytes);
  }

  /** Progress leaves only with a chunk or after this call, so it never overtakes a record. */
  @Override
  void prepareSnapshot(boolean emptyChannels) {
    if (builderRecordCount > 0) {
      sendChunk();
    }
  }

  private void sendChunk() {
    byte[] chunk = builder.finishChunk();
    Records.writeChunk(channel.getBatch(), builderRecordCount, chunk);
    packingRatio = (double) chunk.length / builderBytes;
    builderBytes = 0;
    builderRecordCount = 0;
    finishRecord(channel);
  }
}
