package io.weir.runtime.task;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.protocol.job.JobPlan;
import io.weir.runtime.operator.OperatorException;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import java.util.Arrays;

/**
 * Buffers the encoded records of each shard of a keyed sink. It packs a large buffer into a chunk,
 * so that the shard visits none of its records, and sends a small one as it is.
 */
final class PackingSinkEdge extends OutputEdge {
  /** Smaller chunks would cost the destination more requests than they save the shard. */
  private static final int MIN_CHUNK_INPUT_BYTES = 32 * 1024;

  private static final int MAX_CHUNK_INPUT_BYTES = 512 * 1024;

  /**
   * On a wider edge, buffers rarely fill. They would leave with the marker, and the checkpoint
   * would store them uncompressed.
   */
  private static final int MAX_CHANNEL_COUNT = 2048;

  private final SinkEncoder<Object> encoder;
  private final ChunkBuilder builder;
  private final int maxBufferBytes;
  private final ByteWriter[] buffers;
  private final ByteWriter encoded = new ByteWriter();
  private final RecordCursor cursor;

  PackingSinkEdge(TaskSetup setup, int edgeIndex, ProgressSource progress, Sink<?> sink) {
    super(setup, edgeIndex, progress);
    encoder = SinkEdge.createEncoder(setup, edgeIndex);
    builder = setup.createChunkBuilder(edgeIndex, sink);
    maxBufferBytes = computeBufferBytes(setup, edgeIndex);
    buffers = new ByteWriter[channels.length];
    Arrays.setAll(buffers, _ -> new ByteWriter());
    cursor = new RecordCursor(setup.context().record());
  }

  /**
   * A source's parallelism is limited by its partitions, so it leaves the packing to the shards.
   */
  static boolean supportsEdge(TaskSetup setup, int edgeIndex) {
    return setup.context().vertex().kind() == JobPlan.VertexKind.KEYED
        && !setup.graph().needsReordering(setup.graph().getEdges().get(edgeIndex).consumer())
        && setup.context().vertex().parallelism() * getShardCount(setup, edgeIndex)
            <= MAX_CHANNEL_COUNT
        && computeBufferBytes(setup, edgeIndex) >= MIN_CHUNK_INPUT_BYTES;
  }

  @Override
  void writeRecord(Object value) {
    encoded.setPosition(0);
    int shard = Math.floorMod(encoder.encodeRecord(value, encoded), buffers.length);
    ByteWriter buffer = buffers[shard];
    int start = Records.startBareRecord(buffer);
    buffer.writeBytes(encoded.getArray(), 0, encoded.getPosition());
    Records.finishRecord(buffer, start);
    if (buffer.getPosition() >= maxBufferBytes) {
      sendBuffer(shard);
    }
  }

  /** Progress leaves only behind a whole buffer, so it never overtakes a record. */
  @Override
  void prepareSnapshot(boolean emptyChannels) {
    for (int shard = 0; shard < buffers.length; shard++) {
      sendBuffer(shard);
    }
  }

  @Override
  boolean packRecords() {
    for (int shard = 0; shard < buffers.length; shard++) {
      if (buffers[shard].getPosition() >= MIN_CHUNK_INPUT_BYTES) {
        try {
          sendBuffer(shard);
        } catch (RuntimeException failure) {
          throw OperatorException.attribute(consumerName, failure);
        }
        return true;
      }
    }
    return false;
  }

  private void sendBuffer(int shard) {
    ByteWriter buffer = buffers[shard];
    ByteWriter batch = channels[shard].getBatch();
    if (buffer.getPosition() < MIN_CHUNK_INPUT_BYTES) {
      batch.writeBytes(buffer.getArray(), 0, buffer.getPosition());
    } else {
      int recordCount = 0;
      for (cursor.wrapRange(buffer.getArray(), 0, buffer.getPosition());
          cursor.hasNext();
          recordCount++) {
        ByteReader value = cursor.readBareRecord();
        builder.addRecord(value.getArray(), value.getPosition(), value.getRemaining());
      }
      batch.writeInt(Records.CHUNK_PREFIX);
      Records.writeChunk(batch, recordCount, builder.finishChunk());
    }
    buffer.setPosition(0);
    if (buffer.getArray().length > 2 * maxBufferBytes) {
      // Otherwise each shard's buffer would keep the size of its largest record.
      buffers[shard] = new ByteWriter();
    }
    finishRecord(channels[shard]);
  }

  private static int computeBufferBytes(TaskSetup setup, int edgeIndex) {
    return (int)
        Math.min(
            MAX_CHUNK_INPUT_BYTES, setup.context().memoryBytes() / getShardCount(setup, edgeIndex));
  }

  private static int getShardCount(TaskSetup setup, int edgeIndex) {
    JobPlan plan = setup.getPlan();
    return plan.vertices().get(plan.edges().get(edgeIndex).targetVertex()).parallelism();
  }
}
