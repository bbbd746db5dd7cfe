package io.weir.runtime.edge;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.graph.Operation;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.protocol.job.JobPlan;
import io.weir.runtime.channel.OutputChannel;
import io.weir.runtime.operator.CapturableEdge;
import io.weir.runtime.operator.OperatorException;
import io.weir.runtime.operator.OutputCapture;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Records;
import io.weir.state.ScratchBuffers;
import io.weir.state.memory.TransientBytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes each record for a keyed sink and sends it to its shard. Where it can, it packs records
 * into the sink's chunks, so that the shard visits none of them.
 */
final class SinkEdge extends OutputEdge implements CapturableEdge {
  /** The destination needs more requests for smaller chunks, or the shard merges them again. */
  private static final int EFFICIENT_CHUNK_INPUT_BYTES = 32 * 1024;

  /** Fewer bytes barely compress. */
  private static final int MIN_CHUNK_INPUT_BYTES = 4 * 1024;

  /** The form in which records leave. */
  private enum Mode {
    /** For a shard that reorders. The sink's hash serves as the key. */
    RECORDS_WITH_HEADERS,
    /** The shard packs them. */
    BARE_RECORDS,
    /** Each shard has a buffer, which leaves as a chunk if it is large. */
    CHUNKS_OR_BARE_RECORDS
  }

  private final SinkEncoder<Object> encoder;
  private final @Nullable ChunkBuilder builder;
  private final CurrentRecord record;

  /** The shard of all records, or -1 if their hashes select it. */
  private final int fixedShard;

  private final long maxInputBytes;
  private final ByteWriter[] buffers;
  private final byte[] key = new byte[Integer.BYTES];
  private ByteWriter encoded = recordLimit.createBuffer();

  private final Mode mode;

  /** The size of the latest chunk, divided by that of its records. */
  private double packingRatio = 1;

  /** If it is set, it takes the records, with shard 0 as {@link #firstTarget}. */
  private @Nullable OutputCapture capture;

  private int firstTarget;

  /** The records that captures have taken, without those in the parts that have been sent. */
  private long withheldCount;

  /** The bytes of the parts that have been sent. */
  private long releasedBytes;

  @SuppressWarnings("unchecked")
  SinkEdge(EdgeSetup setup, ProgressSource progress, Sink<?> sink) {
    super(setup, progress);
    encoder = ((Sink<Object>) sink).createEncoder();
    record = setup.context().record();
    maxInputBytes =
        Math.min(
            MAX_CHUNK_INPUT_BYTES,
            setup.context().memoryBytes() / countSinkEdges(setup) / channels.length);
    mode = selectMode(setup);
    fixedShard = setup.getPlannedEdge().routing() == JobPlan.Routing.FIRST_SHARD ? 0 : -1;
    boolean packsBursts = mode == Mode.CHUNKS_OR_BARE_RECORDS;
    buffers = new ByteWriter[packsBursts ? channels.length : 0];
    Arrays.setAll(buffers, _ -> new ByteWriter());
    builder =
        packsBursts ? sink.createChunkBuilder(setup.getTargetVertex().partitionCount()) : null;
  }

  @Override
  void writeRecord(Object value) {
    withheldCount += capture == null ? 0 : 1;
    encoded.setPosition(0);
    int hash = encoder.encodeRecord(value, encoded);
    int shard = fixedShard < 0 ? Math.floorMod(hash, channels.length) : fixedShard;
    if (capture == null) {
      routeRecord(hash, shard);
    } else {
      writeBareRecord(capture.selectBuffer(firstTarget + shard, encoded.getPosition()));
    }
    encoded = ScratchBuffers.recycleBuffer(encoded);
  }

  @Override
  public long getRecordCount() {
    return super.getRecordCount() - withheldCount;
  }

  @Override
  public boolean permitsCapture() {
    return mode != Mode.RECORDS_WITH_HEADERS;
  }

  @Override
  public int getShardCount() {
    return channels.length;
  }

  @Override
  public void setCapture(@Nullable OutputCapture newCapture, int newFirstTarget) {
    capture = newCapture;
    firstTarget = newFirstTarget;
  }

  @Override
  public void sendPart(int shard, int recordCount, TransientBytes bytes) {
    if (buffers.length > 0) {
      sendBuffer(shard);
    }
    ByteWriter batch = channels[shard].getBatch();
    int start = batch.getPosition();
    bytes.readBytes(batch);
    releasedBytes += batch.getPosition() - start;
    withheldCount -= recordCount;
    finishRecord(channels[shard]);
  }

  @Override
  public void packRange(int shard, byte[] array, int start, int end, ByteWriter output) {
    if (builder == null || end - start < getMinInputBytes(shard)) {
      output.writeBytes(array, start, end - start);
      return;
    }
    int recordCount = 0;
    int inputBytes = 0;
    for (int position = start; position < end; position += Records.getLength(array, position)) {
      int length = Records.getLength(array, position) - Integer.BYTES;
      builder.addRecord(array, position + Integer.BYTES, length);
      recordCount++;
      inputBytes += length + 1;
    }
    byte[] chunk = builder.finishChunk();
    output.writeInt(Records.CHUNK_PREFIX);
    Records.writeChunk(output, recordCount, chunk);
    packingRatio = (double) chunk.length / inputBytes;
  }

  private void routeRecord(int hash, int shard) {
    switch (mode) {
      case RECORDS_WITH_HEADERS -> writeWithHeader(fixedShard < 0 ? hash : 0, channels[shard]);
      case BARE_RECORDS -> sendBareRecord(shard);
      case CHUNKS_OR_BARE_RECORDS -> {
        if (encoded.getPosition() > Records.LARGE_RECORD_BYTES) {
          // Packing would take three further copies.
          sendBuffer(shard);
          sendBareRecord(shard);
          return;
        }
        writeBareRecord(buffers[shard]);
        if (buffers[shard].getPosition() >= maxInputBytes) {
          sendBuffer(shard);
        }
      }
    }
  }

  /**
   * Omits the results of a speculation. Its memory bounds them, and their release has no firing
   * that could overlap a write.
   */
  @Override
  public long estimateOutputBytes() {
    long heldBytes = 0;
    for (ByteWriter buffer : buffers) {
      heldBytes += buffer.getPosition();
    }
    long unsentBytes = 0;
    for (OutputChannel channel : channels) {
      unsentBytes += channel.getUnsentBytes();
    }
    return super.estimateOutputBytes()
        + unsentBytes
        + (long) (packingRatio * heldBytes)
        - releasedBytes;
  }

  /** Progress leaves only behind all held records, so it never overtakes one. */
  @Override
  void prepareSnapshot(boolean emptyChannels) {
    for (int shard = 0; shard < buffers.length; shard++) {
      sendBuffer(shard);
    }
  }

  @Override
  public boolean packRecords() {
    for (int shard = 0; shard < buffers.length; shard++) {
      if (buffers[shard].getPosition() >= getMinInputBytes(shard)) {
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

  /** Counts the task's edges of this class, whose buffers share its memory. */
  private static long countSinkEdges(EdgeSetup setup) {
    return setup.graph().getEdges().stream()
        .filter(
            edge ->
                edge.sourceVertex() == setup.getEdge().sourceVertex()
                    && edge.consumer().operation() instanceof Operation.Write<?> write
                    && write.sink().isKeyed())
        .count();
  }

  private Mode selectMode(EdgeSetup setup) {
    if (carriesStamps || setup.graph().needsReordering(setup.getEdge().consumer())) {
      return Mode.RECORDS_WITH_HEADERS;
    }
    // A source leaves the packing to more numerous shards. In a declared region, it sends at once.
    JobPlan.Vertex vertex = setup.context().vertex();
    boolean packs =
        vertex.kind() == JobPlan.VertexKind.KEYED
            || (vertex.parallelism() >= channels.length
                && !setup.context().deployment().job().region().isDeclared());
    return packs && maxInputBytes >= MIN_CHUNK_INPUT_BYTES
        ? Mode.CHUNKS_OR_BARE_RECORDS
        : Mode.BARE_RECORDS;
  }

  /**
   * Returns the size from which a buffer leaves as a chunk. It is lower if the records would wait
   * for credit, as they do at a shard with thousands of channels.
   */
  private int getMinInputBytes(int shard) {
    return Math.clamp(
        channels[shard].getWindowBytes() / 2, MIN_CHUNK_INPUT_BYTES, EFFICIENT_CHUNK_INPUT_BYTES);
  }

  private void writeWithHeader(int hash, OutputChannel channel) {
    Bytes.putInt(key, 0, hash);
    ByteWriter batch = channel.getBatch();
    int start = Records.startRecord(batch, record, key, 0, key.length);
    batch.writeBytes(encoded.getArray(), 0, encoded.getPosition());
    if (carriesStamps) {
      Records.finishStampedRecord(batch, start, record.getStamp());
    } else {
      Records.finishRecord(batch, start);
    }
    finishRecord(channel);
  }

  private void sendBareRecord(int shard) {
    writeBareRecord(channels[shard].getBatch());
    finishRecord(channels[shard]);
  }

  private void writeBareRecord(ByteWriter output) {
    int start = Records.startBareRecord(output);
    output.writeBytes(encoded.getArray(), 0, encoded.getPosition());
    Records.finishRecord(output, start);
  }

  private void sendBuffer(int shard) {
    OutputChannel channel = channels[shard];
    byte[] array = buffers[shard].getArray();
    packRange(shard, array, 0, buffers[shard].getPosition(), channel.getBatch());
    finishRecord(channel);
    buffers[shard].setPosition(0);
    if (array.length > 2 * maxInputBytes) {
      // Otherwise each shard's buffer would keep the size of its largest record.
      buffers[shard] = new ByteWriter();
    }
  }
}
