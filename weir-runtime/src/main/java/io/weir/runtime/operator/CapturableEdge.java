package io.weir.runtime.operator;

import io.weir.api.io.ByteWriter;
import io.weir.state.memory.TransientBytes;
import org.jspecify.annotations.Nullable;

/** An edge to a sink whose records an {@link OutputCapture} can take. */
public interface CapturableEdge {
  /** Fits one request within Kafka's default limit of 1 MB, which a broker serves one at a time. */
  int MAX_CHUNK_INPUT_BYTES = 832 * 1024;

  /** Returns true if a record's bytes do not depend on when it is sent. */
  boolean permitsCapture();

  int getShardCount();

  /** Gives the records to {@code capture}, with shard 0 as {@code firstTarget}. Null ends that. */
  void setCapture(@Nullable OutputCapture capture, int firstTarget);

  /** Writes the bare records from {@code start} to {@code end}, as a chunk if they are many. */
  void packRange(int shard, byte[] array, int start, int end, ByteWriter output);

  /** Sends what {@link #packRange} has written, behind the shard's earlier records. */
  void sendPart(int shard, int recordCount, TransientBytes bytes);
}
