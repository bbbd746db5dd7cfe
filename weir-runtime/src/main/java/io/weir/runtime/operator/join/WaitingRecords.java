package io.weir.runtime.operator.join;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.ResidentBlobs;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records that wait for a log time, in order of arrival. Log time never decreases within a
 * partition, so releasing all records below a time keeps each partition's order.
 *
 * <p>Records are kept in immutable chunks, which a checkpoint writes once and which spill to disk.
 */
final class WaitingRecords {
  private static final int CHUNK_BYTES = 256 * 1024;

  private record Chunk(Blob blob, long minLogTime, Frontier minOffsets) {}

  private final OperatorContext context;
  private final long chunkBytes;
  private final ResidentBlobs resident;
  private ByteWriter tail = new ByteWriter();
  private ByteWriter released = new ByteWriter();

  /** The chunks that the current pass has examined, which precede those that it has not. */
  private final ArrayDeque<Chunk> examined = new ArrayDeque<>();

  private final ArrayDeque<Chunk> unexamined = new ArrayDeque<>();

  /** Consecutive copies of the start of the tail, which earlier checkpoints have written. */
  private final ArrayDeque<Blob> tailPieces = new ArrayDeque<>();

  private @Nullable Frontier chunkOffsets;
  private long sealedBytes;

  WaitingRecords(OperatorContext context) {
    this.context = context;
    this.resident = new ResidentBlobs(context.memoryLimit());
    this.chunkBytes = Math.min(CHUNK_BYTES, context.memoryBytes());
  }

  /** Returns the buffer to append a record to, outside a pass. */
  ByteWriter getTail() {
    if (tail.getPosition() >= chunkBytes) {
      sealTail();
    }
    return tail;
  }

  long getByteCount() {
    return sealedBytes + tail.getPosition();
  }

  /** Starts a pass over all records. */
  void startPass() {
    sealTail();
    unexamined.addAll(examined);
    examined.clear();
  }

  /**
   * Removes the next records below {@code logTime} and points {@code cursor} at them. Returns false
   * at the end of the pass.
   */
  boolean releaseRecords(long logTime, RecordCursor cursor) {
    while (!unexamined.isEmpty() && unexamined.getFirst().minLogTime() >= logTime) {
      examined.add(unexamined.removeFirst());
    }
    released = clearWriter(released);
    if (unexamined.isEmpty()) {
      cursor.wrapRange(released.getArray(), 0, 0);
      return false;
    }
    Chunk chunk = unexamined.removeFirst();
    byte[] records = chunk.blob().readBytes();
    dropChunk(chunk);
    for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
      Records.copyRecord(
          records, start, Records.getLogTime(records, start) < logTime ? released : tail);
    }
    sealTail();
    cursor.wrapRange(released.getArray(), 0, released.getPosition());
    return true;
  }

  /** Returns the lowest waiting offset of each origin, and the lowest stamp. */
  Frontier computeMinOffsets() {
    Frontier sealed = chunkOffsets;
    if (sealed == null) {
      sealed = new Frontier();
      for (Chunk chunk : listChunks()) {
        sealed.lowerTo(chunk.minOffsets());
      }
      chunkOffsets = sealed;
    }
    var result = new Frontier();
    result.lowerTo(sealed);
    result.lowerToRecords(tail.getArray(), 0, tail.getPosition());
    return result;
  }

  /** Adds the records to {@code snapshot}, and their blob indexes to {@code blobIndexes}. */
  void writeRecords(SnapshotWriter snapshot, List<Integer> blobIndexes) {
    resident.spillExcess();
    listChunks().forEach(chunk -> blobIndexes.add(snapshot.addBlob(chunk.blob())));
    extendTailPieces();
    tailPieces.forEach(piece -> blobIndexes.add(snapshot.addBlob(piece)));
  }

  /** Appends a restored chunk without copying it. */
  void restoreChunk(Blob blob, byte[] records) {
    blob.retainBlob();
    addChunk(blob, records);
  }

  void releaseBlobs() {
    listChunks().forEach(chunk -> chunk.blob().releaseBlob());
  }

  private List<Chunk> listChunks() {
    var chunks = new ArrayList<>(examined);
    chunks.addAll(unexamined);
    return chunks;
  }

  /**
   * Adds a piece for the new records, merged with the pieces below twice its size. So the piece
   * count and the times that a record is written grow with the logarithm of the tail's size.
   */
  private void extendTailPieces() {
    int end = tail.getPosition();
    int start = tailPieces.stream().mapToInt(Blob::getLength).sum();
    if (start < end) {
      while (!tailPieces.isEmpty() && tailPieces.getLast().getLength() < 2 * (end - start)) {
        start -= tailPieces.removeLast().getLength();
      }
      tailPieces.add(context.storage().createBlob(Arrays.copyOfRange(tail.getArray(), start, end)));
    }
  }

  private void sealTail() {
    if (tail.getPosition() > 0) {
      byte[] records = tail.toByteArray();
      tail = clearWriter(tail);
      tailPieces.clear();
      addChunk(context.storage().createBlob(records), records);
    }
  }

  /** Returns an empty writer, without the capacity that a large record has left. */
  private static ByteWriter clearWriter(ByteWriter writer) {
    writer.setPosition(0);
    return writer.getArray().length > 4 * CHUNK_BYTES ? new ByteWriter() : writer;
  }

  private void addChunk(Blob blob, byte[] records) {
    var minOffsets = new Frontier();
    minOffsets.lowerToRecords(records, 0, records.length);
    resident.addBlob(blob);
    examined.add(new Chunk(blob, Records.findMinLogTime(records), minOffsets));
    sealedBytes += records.length;
    chunkOffsets = null;
  }

  private void dropChunk(Chunk chunk) {
    sealedBytes -= chunk.blob().getLength();
    resident.removeBlob(chunk.blob());
    chunkOffsets = null;
    chunk.blob().releaseBlob();
  }
}
