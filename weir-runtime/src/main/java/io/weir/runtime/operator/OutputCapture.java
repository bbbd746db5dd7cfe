package io.weir.runtime.operator;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.record.Records;
import io.weir.state.memory.TransientBytes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes the encoded records of a task's sink edges instead of their channels, and packs them into
 * parts that can be sent later or never. A <i>target</i> is an index into the channels of all those
 * edges.
 */
public final class OutputCapture {
  /** The result of {@link #takeTarget} after no record. */
  public static final int NO_TARGET = -1;

  /** The result of {@link #takeTarget} after records for different channels. */
  public static final int SEVERAL_TARGETS = -2;

  /** The sink edges of a task whose output can be captured. */
  public static final class Edges {
    private final List<CapturableEdge> edges;
    private final List<Channel> channels = new ArrayList<>();

    private Edges(List<CapturableEdge> edges) {
      this.edges = edges;
      for (CapturableEdge edge : edges) {
        for (int shard = 0; shard < edge.getShardCount(); shard++) {
          channels.add(new Channel(edge, shard));
        }
      }
    }

    /** Returns null unless all {@code outputEdges} lead to keyed sinks that do not reorder. */
    public static @Nullable Edges selectEdges(Collection<?> outputEdges) {
      return outputEdges.stream()
              .allMatch(
                  edge -> edge instanceof CapturableEdge capturable && capturable.permitsCapture())
          ? new Edges(outputEdges.stream().map(CapturableEdge.class::cast).toList())
          : null;
    }

    /** Sends {@code part} behind the earlier records of its channel, and frees it. */
    public void sendPart(Part part) {
      Channel channel = channels.get(part.target());
      channel.edge().sendPart(channel.shard(), part.recordCount(), part.bytes());
      part.bytes().releaseBytes();
    }
  }

  /** Records for one channel, in the form in which they leave. */
  public record Part(int target, int recordCount, TransientBytes bytes) {}

  private record Channel(CapturableEdge edge, int shard) {}

  private final Edges edges;
  private final ByteWriter[] buffers;
  private final int maxBytes;
  private int byteCount;
  private int target = NO_TARGET;

  /** The records before this position of this buffer have been packed. */
  private int packedTarget;

  private int packedPosition;

  /** A record throws once the captured ones exceed {@code maxBytes}. */
  public OutputCapture(Edges edges, int maxBytes) {
    this.edges = edges;
    this.maxBytes = maxBytes;
    buffers = edges.channels.stream().map(_ -> new ByteWriter()).toArray(ByteWriter[]::new);
  }

  /** Retains at most {@code maxBytes}, although each buffer can have held all records in turn. */
  public void clearRecords() {
    for (int index = 0; index < buffers.length; index++) {
      if (buffers[index].getArray().length > maxBytes / buffers.length) {
        buffers[index] = new ByteWriter(0);
      }
      buffers[index].setPosition(0);
    }
    byteCount = 0;
    target = NO_TARGET;
    packedTarget = 0;
    packedPosition = 0;
  }

  /** Diverts the edges' records to this capture, until {@link #stopCapture}. */
  public void startCapture() {
    int firstTarget = 0;
    for (CapturableEdge edge : edges.edges) {
      edge.setCapture(this, firstTarget);
      firstTarget += edge.getShardCount();
    }
  }

  public void stopCapture() {
    edges.edges.forEach(edge -> edge.setCapture(null, 0));
  }

  /** Returns the size of the captured records before packing. */
  public int getByteCount() {
    return byteCount;
  }

  /** Returns false if a record may have been refused. */
  public boolean isComplete() {
    return byteCount <= maxBytes;
  }

  /** Returns the target of the records since the last call. */
  public int takeTarget() {
    int result = target;
    target = NO_TARGET;
    return result;
  }

  /**
   * Moves to the next records for {@link #packRecords}, and returns their target. Returns {@link
   * #NO_TARGET} once all are packed.
   */
  public int findUnpackedTarget() {
    for (; packedTarget < buffers.length; packedTarget++, packedPosition = 0) {
      if (packedPosition < buffers[packedTarget].getPosition()) {
        return packedTarget;
      }
    }
    return NO_TARGET;
  }

  /** Writes the bytes of one {@link Part} to {@code output}, and returns its record count. */
  public int packRecords(ByteWriter output) {
    Channel channel = edges.channels.get(packedTarget);
    ByteWriter buffer = buffers[packedTarget];
    int start = packedPosition;
    int recordCount = 0;
    do {
      packedPosition += Records.getLength(buffer.getArray(), packedPosition);
      recordCount++;
    } while (packedPosition < buffer.getPosition()
        && packedPosition - start < CapturableEdge.MAX_CHUNK_INPUT_BYTES);
    channel.edge().packRange(channel.shard(), buffer.getArray(), start, packedPosition, output);
    return recordCount;
  }

  /** Returns the buffer to which the edge appends a bare record of {@code valueLength}. */
  public ByteWriter selectBuffer(int recordTarget, int valueLength) {
    if (!isComplete()) {
      throw new IllegalStateException("the captured records exceed maxBytes=" + maxBytes);
    }
    target = target == NO_TARGET || target == recordTarget ? recordTarget : SEVERAL_TARGETS;
    byteCount += Integer.BYTES + valueLength;
    return buffers[recordTarget];
  }
}
