package io.weir.runtime.task;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.io.ByteWriter;
import io.weir.runtime.channel.OutputChannel;
import io.weir.runtime.record.Records;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Packs a task's records into chunks, and sends each, after its record count, as one record to a
 * shard of an unkeyed sink.
 */
final class UnkeyedSinkEdge extends OutputEdge {
  /** Keeps most chunks below half of the largest credit window, and so in one frame. */
  private static final int MAX_CHUNK_INPUT_BYTES = 192 * 1024;

  private final SinkEncoder<Object> encoder;
  private final ChunkBuilder builder;
  private final long maxInputBytes;
  private final ByteWriter encoded = new ByteWriter();
  private final OutputChannel channel;
  private int builderBytes;
  private int builderRecordCount;

  @SuppressWarnings("unchecked")
  UnkeyedSinkEdge(TaskSetup setup, int edgeIndex, ProgressSource progress, Sink<?> sink) {
    super(setup, edgeIndex, progress);
    encoder = ((Sink<Object>) sink).createEncoder();
    int sinkVertex = setup.graph().getEdges().get(edgeIndex).targetVertex();
    builder = setup.createChunkBuilder(edgeIndex, sink);
    maxInputBytes = Math.min(MAX_CHUNK_INPUT_BYTES, setup.channelMemoryBytes().getAsLong() / 4);
    List<List<Integer>> workerIndexes = setup.context().deployment().placement().workerIndexes();
    channel =
        channels[
            selectShard(
                workerIndexes.get(setup.vertexIndex()),
                setup.context().getTaskIndex(),
                workerIndexes.get(sinkVertex))];
  }

  /** Spreads a worker's tasks over its shards, or over all shards if it has none. */
  static int selectShard(List<Integer> taskWorkers, int taskIndex, List<Integer> shardWorkers) {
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
    if (builderBytes >= maxInputBytes) {
      sendChunk();
    }
  }

  /** Progress leaves only with a chunk or after this call, so it never overtakes a record. */
  @Override
  void prepareSnapshot(boolean emptyChannels) {
    if (builderBytes > 0) {
      sendChunk();
    }
  }

  private void sendChunk() {
    Records.writeChunk(channel.getBatch(), builderRecordCount, builder.finishChunk());
    builderBytes = 0;
    builderRecordCount = 0;
    finishRecord(channel);
  }
}
