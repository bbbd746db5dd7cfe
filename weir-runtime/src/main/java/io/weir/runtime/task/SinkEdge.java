package io.weir.runtime.task;

import io.weir.api.connector.SinkEncoder;
import io.weir.api.graph.Operation;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.protocol.job.JobPlan;
import io.weir.runtime.channel.OutputChannel;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Records;

/**
 * Encodes each record for a sink and sends it to its shard. Only a shard that reorders needs the
 * record's header, in which the sink's hash serves as the key.
 */
final class SinkEdge extends OutputEdge {
  private final SinkEncoder<Object> encoder;
  private final CurrentRecord record;
  private final boolean reordered;
  private final byte[] key = new byte[Integer.BYTES];
  private final ByteWriter encoded = new ByteWriter();

  SinkEdge(TaskSetup setup, int edgeIndex, ProgressSource progress) {
    super(setup, edgeIndex, progress);
    encoder = createEncoder(setup, edgeIndex);
    record = setup.context().record();
    reordered =
        carriesStamps
            || setup.graph().needsReordering(setup.graph().getEdges().get(edgeIndex).consumer());
  }

  /** Returns an encoder whose hash follows the routing of the edge {@code edgeIndex}. */
  @SuppressWarnings("unchecked")
  static SinkEncoder<Object> createEncoder(TaskSetup setup, int edgeIndex) {
    var write =
        (Operation.Write<Object>) setup.graph().getEdges().get(edgeIndex).consumer().operation();
    SinkEncoder<Object> encoder = write.sink().createEncoder();
    if (setup.getPlan().edges().get(edgeIndex).routing() != JobPlan.Routing.FIRST_SHARD) {
      return encoder;
    }
    return (value, output) -> {
      encoder.encodeRecord(value, output);
      return 0;
    };
  }

  @Override
  void writeRecord(Object value) {
    encoded.setPosition(0);
    int hash = encoder.encodeRecord(value, encoded);
    Bytes.putInt(key, 0, hash);
    OutputChannel channel = channels[Math.floorMod(hash, channels.length)];
    ByteWriter batch = channel.getBatch();
    int start =
        reordered
            ? Records.startRecord(batch, record, key, 0, key.length)
            : Records.startBareRecord(batch);
    batch.writeBytes(encoded.getArray(), 0, encoded.getPosition());
    if (carriesStamps) {
      Records.finishStampedRecord(batch, start, record.getStamp());
    } else {
      Records.finishRecord(batch, start);
    }
    finishRecord(channel);
  }
}
