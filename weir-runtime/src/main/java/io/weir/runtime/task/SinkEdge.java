package io.weir.runtime.task;

import io.weir.api.connector.SinkEncoder;
import io.weir.api.graph.Operation;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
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

  @SuppressWarnings("unchecked")
  SinkEdge(TaskSetup setup, int edgeIndex, ProgressSource progress) {
    super(setup, edgeIndex, progress);
    encoder =
        ((Operation.Write<Object>) setup.graph().getEdges().get(edgeIndex).consumer().operation())
            .sink()
            .createEncoder();
    record = setup.context().record();
    reordered =
        carriesStamps
            || setup.graph().needsReordering(setup.graph().getEdges().get(edgeIndex).consumer());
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
