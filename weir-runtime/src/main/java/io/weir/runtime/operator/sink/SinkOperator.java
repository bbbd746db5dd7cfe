package io.weir.runtime.operator.sink;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.Sink;
import io.weir.api.io.ByteReader;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Stages one shard's output in checkpoints, and has it published after they commit. */
public final class SinkOperator implements Operator {
  private static final String SECTION = "sink";
  private static final int MAX_CHUNK_INPUT_BYTES = 512 * 1024;
  private static final long MAX_PUBLICATION_BYTES = 8 * 1024 * 1024;

  /**
   * Beyond this much committed but unpublished output, the destination is too slow and the input
   * pauses.
   */
  private static final long MAX_BACKLOG_BYTES = 64 * 1024 * 1024;

  /** The disk budget for output that waits for a commit, as in a coordinator outage. */
  private static final long MAX_STAGED_BYTES = 4L << 30;

  /** The stored form. The chunks are consecutive and end at {@code lastSequence}. */
  record State(long lastSequence, List<Integer> chunkBlobs) {}

  private record Chunk(long sequence, Blob blob, boolean spilled) {}

  private final OperatorContext context;
  private final boolean reordered;
  private final boolean keyed;
  private final ChunkBuilder builder;
  private final ShardPublisher publisher;
  private final ArrayDeque<Chunk> uncommitted = new ArrayDeque<>();
  private final ArrayDeque<Chunk> committed = new ArrayDeque<>();
  private final NavigableMap<Long, Long> sequenceByCheckpoint = new TreeMap<>();
  private long lastSequence;
  private long committedSequence;
  private long stagedBytes;
  private long backlogBytes;
  private long heapBytes;
  private int builderBytes;
  private long inputTime = Times.UNKNOWN;
  private boolean publishing;
  private @Nullable Runnable backlogListener;

  /** Creates a shard whose records have headers only if they are {@code reordered} before it. */
  public SinkOperator(OperatorContext context, Sink<?> sink, boolean reordered) {
    this.reordered = reordered;
    this.keyed = sink.isKeyed();
    this.context = context;
    this.builder = sink.createChunkBuilder(context.vertex().partitionCount());
    this.publisher = new ShardPublisher(context, sink, this::handlePublication);
    if (!context.deployment().startsFromSavepoint()) {
      context.restored().readSections(SECTION, State.class).forEach(this::restoreChunks);
    }
    commitChunks(lastSequence);
    startPublication();
  }

  @Override
  public boolean acceptsInput(int port) {
    return (backlogBytes < MAX_BACKLOG_BYTES && stagedBytes < MAX_STAGED_BYTES)
        || context.signals().isDraining();
  }

  /**
   * Consumes all records, since that calls no user function. Those of an unkeyed sink are chunks.
   */
  @Override
  public void processRecords(int port, RecordCursor cursor) {
    while (cursor.hasNext()) {
      if (!keyed || cursor.skipChunkPrefix()) {
        // The builder may hold earlier records of the chunk's keys.
        finishChunk();
        ByteReader chunk = cursor.readBareRecord();
        cursor.countPackedRecords(chunk.readInt());
        addChunk(chunk.readBytes(chunk.getRemaining()));
      } else {
        addRecord(reordered && cursor.advance() ? cursor.getValue() : cursor.readBareRecord());
      }
    }
  }

  @Override
  public void advanceTime(int port, long time) {
    inputTime = time;
  }

  /** Reaches the end only once everything is published. */
  @Override
  public long getOutputTime() {
    return inputTime == Times.END
            && (builderBytes > 0 || !uncommitted.isEmpty() || !committed.isEmpty())
        ? Times.END - 1
        : inputTime;
  }

  @Override
  public void writeSnapshot(SnapshotWriter snapshot) {
    finishChunk();
    var blobIndexes = new ArrayList<Integer>();
    committed.forEach(chunk -> blobIndexes.add(snapshot.addBlob(chunk.blob())));
    uncommitted.forEach(chunk -> blobIndexes.add(snapshot.addBlob(chunk.blob())));
    snapshot.putSection(SECTION, State.class, new State(lastSequence, blobIndexes));
    boolean earlierChunksCommitted =
        sequenceByCheckpoint.isEmpty()
            || sequenceByCheckpoint.lastEntry().getValue() == committedSequence;
    if (earlierChunksCommitted
        && !uncommitted.isEmpty()
        && stagedBytes < getMaxPublicationBytes()) {
      publisher.prepareChunks(uncommitted.stream().map(Chunk::blob).toList(), lastSequence);
    }
    sequenceByCheckpoint.put(snapshot.getCheckpointId(), lastSequence);
  }

  @Override
  public void handleCommit(long checkpointId) {
    NavigableMap<Long, Long> covered = sequenceByCheckpoint.headMap(checkpointId, true);
    if (!covered.isEmpty()) {
      commitChunks(covered.lastEntry().getValue());
      covered.clear();
      continuePublication();
    }
  }

  /** Runs {@code listener} once all that has been committed so far is published. */
  public void notifyWhenPublished(Runnable listener) {
    long sequence = committedSequence;
    backlogListener =
        () -> {
          if (committed.isEmpty() || committed.getFirst().sequence() > sequence) {
            backlogListener = null;
            listener.run();
          }
        };
    backlogListener.run();
  }

  @Override
  public long getBufferedBytes() {
    return stagedBytes + builderBytes;
  }

  @Override
  public void close() {
    publisher.close();
    committed.forEach(chunk -> chunk.blob().releaseBlob());
    uncommitted.forEach(chunk -> chunk.blob().releaseBlob());
  }

  private void restoreChunks(RestoredState.Section<State> section) {
    lastSequence = section.value().lastSequence() - section.value().chunkBlobs().size();
    for (int blobIndex : section.value().chunkBlobs()) {
      Blob blob = section.blobs().get(blobIndex);
      blob.retainBlob();
      stageChunk(blob, false);
    }
  }

  private void addRecord(ByteReader value) {
    builder.addRecord(value.getArray(), value.getPosition(), value.getRemaining());
    builderBytes += value.getRemaining() + 1;
    if (builderBytes >= Math.min(MAX_CHUNK_INPUT_BYTES, context.memoryBytes())) {
      finishChunk();
    }
  }

  private void finishChunk() {
    if (builderBytes > 0) {
      addChunk(builder.finishChunk());
      builderBytes = 0;
    }
  }

  private void addChunk(byte[] chunk) {
    Blob blob = context.storage().createBlob(chunk);
    boolean spilled = heapBytes + blob.getLength() > context.memoryBytes();
    if (spilled) {
      blob.spillBytes();
    }
    stageChunk(blob, spilled);
  }

  private void stageChunk(Blob blob, boolean spilled) {
    uncommitted.add(new Chunk(++lastSequence, blob, spilled));
    stagedBytes += blob.getLength();
    heapBytes += spilled ? 0 : blob.getLength();
  }

  private void commitChunks(long sequence) {
    committedSequence = sequence;
    while (!uncommitted.isEmpty() && uncommitted.getFirst().sequence() <= sequence) {
      backlogBytes += uncommitted.getFirst().blob().getLength();
      committed.add(uncommitted.removeFirst());
    }
  }

  private void continuePublication() {
    if (!publishing && !committed.isEmpty()) {
      startPublication();
    }
  }

  private long getMaxPublicationBytes() {
    return Math.min(MAX_PUBLICATION_BYTES, context.memoryBytes());
  }

  private void startPublication() {
    var blobs = new ArrayList<Blob>();
    long remainingBytes = getMaxPublicationBytes();
    for (Iterator<Chunk> chunks = committed.iterator(); chunks.hasNext() && remainingBytes > 0; ) {
      blobs.add(chunks.next().blob());
      remainingBytes -= blobs.getLast().getLength();
    }
    publishing = true;
    publisher.publishChunks(blobs, committedSequence - committed.size() + blobs.size());
  }

  private void handlePublication(long publishedSequence) {
    if (publishedSequence > committedSequence) {
      throw new IllegalStateException(
          "the destination holds sequence="
              + publishedSequence
              + ", beyond this attempt's committedSequence="
              + committedSequence);
    }
    while (!committed.isEmpty() && committed.getFirst().sequence() <= publishedSequence) {
      Chunk chunk = committed.removeFirst();
      int length = chunk.blob().getLength();
      stagedBytes -= length;
      backlogBytes -= length;
      heapBytes -= chunk.spilled() ? 0 : length;
      chunk.blob().releaseBlob();
    }
    publishing = false;
    continuePublication();
    if (backlogListener != null) {
      backlogListener.run();
    }
  }
}
