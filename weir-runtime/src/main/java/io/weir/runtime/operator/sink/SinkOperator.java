package io.weir.runtime.operator.sink;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.Sink;
import io.weir.api.io.ByteReader;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.Deployment;
import io.weir.runtime.operator.ChunkHeaders;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.pacing.Transfer;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Stages one shard's output in checkpoints, and has it published after they commit. */
public final class SinkOperator implements Operator {
  private static final int MAX_CHUNK_INPUT_BYTES = 512 * 1024;
  private static final long MAX_PUBLICATION_BYTES = 8 * 1024 * 1024;

  /**
   * Beyond this much committed but unpublished output, the destination is too slow and the input
   * pauses.
   */
  private static final long MAX_BACKLOG_BYTES = 64 * 1024 * 1024;

  /** The disk budget for output that waits for a commit, as in a coordinator outage. */
  private static final long MAX_STAGED_BYTES = 4L << 30;

  /** With a longer interval, output that is prepared before its snapshot could expire. */
  private static final long MAX_EARLY_PREPARATION_INTERVAL_MILLIS = 500;

  private static final String UNCONFIRMED_SECTION = "unconfirmed-publication";

  /** Stored while the destination has not confirmed the published chunks up to {@code sequence}. */
  record UnconfirmedPublication(long sequence) {}

  /** What the publisher does with the committed chunks. */
  private sealed interface Publication {
    /**
     * A job from a savepoint claims only once it has committed, so that a job that never commits
     * does not displace the original one.
     */
    record ClaimDeferred() implements Publication {}

    /** All committed chunks are published. */
    record Idle() implements Publication {}

    /** The chunks up to {@code lastSequence} are being published, with retries if necessary. */
    record Running(long lastSequence, long startNanos) implements Publication {}
  }

  private final OperatorContext context;
  private final boolean reordered;
  private final boolean keyed;
  private final ChunkBuilder currentBuilder;
  private final ChunkHeaders headers;
  private final StagedChunks staged;
  private final ShardPublisher publisher;
  private final PublicationTimes times;
  private final long divertSequence;
  private final ChunkIds chunkIds;

  /** The last chunk that an earlier attempt has published, or 0 if that is unconfirmed. */
  private final long restoredSequence;

  private final NavigableMap<Long, Long> sequenceByCheckpoint = new TreeMap<>();
  private ShardOwnership ownership;
  private ChunkBuilder builder;
  private int headerIndex = ChunkHeaders.CURRENT_INDEX;

  private @Nullable ShardState snapshotState;
  private boolean snapshotUnconfirmed;
  private long committedSequence;
  private long committedCheckpointId;

  private Publication publication = new Publication.Idle();

  /** The last chunk that the publisher was asked to prepare. */
  private long preparedSequence;

  /** The last chunk of the latest preparation's first request, which a publication must include. */
  private long indivisibleSequence;

  /** The last chunk of the latest request for a confirmation. */
  private long confirmationSequence;

  private long backlogBytes;
  private int builderBytes;
  private long inputTime = Times.UNKNOWN;

  /** True while an attempt that only publishes must not end, as other shards need its claim. */
  private boolean claimAwaited;

  private Transfer published = Transfer.NONE;
  private @Nullable Runnable backlogListener;
  private boolean shuttingDown;

  /** The result of {@link #prepareShutdown}, until the committed output is visible. */
  private @Nullable CompletableFuture<Void> pendingShutdown;

  /** Creates a shard whose records have headers only if they are {@code reordered} before it. */
  public SinkOperator(OperatorContext context, Sink<?> sink, boolean reordered) {
    this.context = context;
    this.reordered = reordered;
    keyed = sink.isKeyed();
    currentBuilder = sink.createChunkBuilder(context.vertex().partitionCount());
    builder = currentBuilder;
    headers = new ChunkHeaders(context);
    ShardState state = ShardState.restoreState(context);
    ownership = state.ownership();
    boolean unconfirmed = inheritsUnconfirmedPublication(context);
    divertSequence = state.divertSequence();
    chunkIds = state.chunkIds();
    restoredSequence = unconfirmed ? 0 : state.releasedSequence();
    state.packs().forEach(pack -> pack.blob().retainBlob());
    staged =
        new StagedChunks(
            context.storage(), context.memoryLimit(), state.releasedSequence(), state.packs());
    publisher =
        new ShardPublisher(context, sink, state, this::handlePublication, this::runBacklogListener);
    committedSequence = staged.getLastSequence();
    times = new PublicationTimes(staged.getReleasedSequence());
    times.recordCommit(committedSequence, context.scheduler().getNanoTime());
    Deployment.Base base = context.deployment().base();
    committedCheckpointId = base == null ? 0 : base.checkpointId();
    backlogBytes = staged.getByteCount();
    context.signals().setShutdownHandler(this::prepareShutdown);
    boolean onlyPublishes = context.deployment().mode().isPublishing();
    claimAwaited = onlyPublishes && publisher.hasBarrier();
    if (!onlyPublishes && context.deployment().startsFromSavepoint() && ownership.awaitsShards()) {
      publication = new Publication.ClaimDeferred();
    } else if (!onlyPublishes || unconfirmed || claimAwaited || !state.packs().isEmpty()) {
      startPublication();
    }
  }

  @Override
  public boolean acceptsInput(int port) {
    return (backlogBytes < MAX_BACKLOG_BYTES && staged.getByteCount() < MAX_STAGED_BYTES)
        || context.signals().isDraining();
  }

  /**
   * Consumes all records, since that calls no user function. Those of an unkeyed sink are chunks.
   */
  @Override
  public void processRecords(int port, RecordCursor cursor) {
    while (cursor.hasNext()) {
      // Even an unkeyed sink gets those that its reorder buffer held before an update.
      boolean stamped = Records.hasStamp(cursor.getArray(), cursor.getPosition());
      if (!stamped && (!keyed || cursor.skipChunkPrefix())) {
        // The builder may hold earlier records of the chunk's keys.
        finishChunk();
        ByteReader chunk = cursor.readBareRecord();
        cursor.countPackedRecords(chunk.readInt());
        staged.addChunk(chunk.readBytes(chunk.getRemaining()));
      } else {
        selectBuilder(
            reordered || stamped
                ? headers.findIndex(cursor.peekTimestamp())
                : ChunkHeaders.CURRENT_INDEX);
        addRecord(reordered && cursor.advance() ? cursor.getValue() : cursor.readBareRecord());
      }
    }
    if (sequenceByCheckpoint.isEmpty()) {
      continuePreparation();
    }
  }

  @Override
  public void advanceTime(int port, long time) {
    inputTime = time;
    confirmAtEnd();
  }

  /** Reaches the end only once everything is visible, since no later writer would repair it. */
  @Override
  public long getOutputTime() {
    return inputTime == Times.END && (builderBytes > 0 || !isVisible(staged.getLastSequence()))
        ? Times.END - 1
        : inputTime;
  }

  /** A checkpoint also stores what has been published, so that a restore can check it. */
  @Override
  public boolean needsSnapshot() {
    return builderBytes > 0
        || snapshotState == null
        || staged.getLastSequence() != snapshotState.getLastSequence()
        || staged.getReleasedSequence() != snapshotState.releasedSequence()
        || snapshotUnconfirmed != hasUnconfirmedPublication()
        || !ownership.equals(snapshotState.ownership());
  }

  @Override
  public void writeSnapshot(SnapshotWriter snapshot) {
    byte[] lastChunk = finishChunk();
    if (lastChunk != null && staged.getByteCount() < getMaxPublicationBytes()) {
      publisher.announceChunk(lastChunk, staged.getLastSequence());
    }
    snapshotState =
        new ShardState(
            staged.getReleasedSequence(),
            staged.takeSnapshot(),
            chunkIds,
            ownership,
            divertSequence);
    snapshotState.writeTo(snapshot);
    snapshotUnconfirmed = hasUnconfirmedPublication();
    if (snapshotUnconfirmed) {
      snapshot.putSection(
          UNCONFIRMED_SECTION,
          UnconfirmedPublication.class,
          new UnconfirmedPublication(staged.getReleasedSequence()));
    }
    sequenceByCheckpoint.put(snapshot.getCheckpointId(), staged.getLastSequence());
    continuePreparation();
  }

  @Override
  public void handleCommit(long checkpointId) {
    if (shuttingDown) {
      return;
    }
    committedCheckpointId = Math.max(committedCheckpointId, checkpointId);
    NavigableMap<Long, Long> covered = sequenceByCheckpoint.headMap(checkpointId, true);
    if (!covered.isEmpty()) {
      committedSequence = Math.max(committedSequence, covered.lastEntry().getValue());
      covered.clear();
      times.recordCommit(committedSequence, context.scheduler().getNanoTime());
      if (isClaimDeferred()) {
        startPublication();
      }
      publisher.announceCommit(committedSequence);
      continuePublication();
    }
  }

  /** Runs {@code listener} once all that has been committed so far is published and confirmed. */
  public void notifyWhenPublished(Runnable listener) {
    if (shuttingDown) {
      // committedSequence may lack a commit.
      return;
    }
    long sequence = committedSequence;
    long checkpointId = committedCheckpointId;
    backlogListener =
        () -> {
          if (!claimAwaited && (sequence <= restoredSequence || isVisible(sequence))) {
            backlogListener = null;
            reportConfirmation(checkpointId, sequence, listener);
          } else if (!claimAwaited) {
            requestConfirmation(sequence);
          }
        };
    backlogListener.run();
  }

  /**
   * Leaves the output of later commits to the next attempt, and records a {@link ShutdownMarker}
   * once the rest is confirmed. Completes {@code result} at once if the destination is failing or
   * unclaimed.
   */
  private void prepareShutdown(CompletableFuture<Void> result) {
    if (isClaimDeferred() || getStallCause() != null) {
      result.complete(null);
      return;
    }
    shuttingDown = true;
    publisher.cancelPreparations();
    pendingShutdown = result;
    continueShutdown();
  }

  /** Returns the publications that have completed since the previous call. */
  public Transfer takePublished() {
    Transfer result = published;
    published = Transfer.NONE;
    return result;
  }

  public AttemptReport.SinkReport createReport() {
    return times.createReport(context.scheduler().getNanoTime());
  }

  @Override
  public long getBufferedBytes() {
    return staged.getByteCount() + builderBytes;
  }

  @Override
  public @Nullable String getStallCause() {
    return publisher.getStallCause();
  }

  @Override
  public void close() {
    publisher.close();
    staged.releaseBlobs();
  }

  private void selectBuilder(int index) {
    if (index != headerIndex) {
      finishChunk();
      headerIndex = index;
      builder =
          index == ChunkHeaders.CURRENT_INDEX
              ? currentBuilder
              : ChunkBuilder.createConcatenating(headers.getHeader(index));
    }
  }

  private void addRecord(ByteReader value) {
    builder.addRecord(value.getArray(), value.getPosition(), value.getRemaining());
    builderBytes += value.getRemaining() + 1;
    if (builderBytes >= Math.min(MAX_CHUNK_INPUT_BYTES, context.memoryBytes())) {
      finishChunk();
    }
  }

  /** Stages the builder's records, and returns their chunk if there are any. */
  private byte @Nullable [] finishChunk() {
    if (builderBytes == 0) {
      return null;
    }
    byte[] chunk = builder.finishChunk();
    staged.addChunk(chunk);
    builderBytes = 0;
    return chunk;
  }

  private boolean isClaimDeferred() {
    return publication instanceof Publication.ClaimDeferred;
  }

  /** Lets the writer continue with uncommitted chunks once it has published the committed ones. */
  private void continuePreparation() {
    boolean permitted =
        switch (publication) {
          case Publication.ClaimDeferred _ -> false;
          case Publication.Idle _ -> true;
          case Publication.Running running -> running.lastSequence() >= committedSequence;
        };
    if (!permitted || shuttingDown || staged.getReleasedSequence() > committedSequence) {
      return;
    }
    long lastSequence = findPreparableSequence();
    long maxBytes = getMaxPublicationBytes();
    preparedSequence = Math.max(preparedSequence, committedSequence);
    while (preparedSequence < lastSequence
        && (preparedSequence == committedSequence || publisher.isIncremental())) {
      ChunkRange range = staged.retainRangeAfter(preparedSequence, lastSequence, maxBytes);
      if (preparedSequence == committedSequence) {
        indivisibleSequence = range.lastSequence();
      }
      publisher.prepareChunks(
          new ChunkPreparer.Request(committedSequence, preparedSequence, range), maxBytes);
      preparedSequence = range.lastSequence();
    }
  }

  /**
   * Returns the last chunk that is certain to commit together with the first uncommitted one.
   * Before their snapshot, it includes only packs that may spill, and none while an earlier
   * checkpoint may delay that snapshot.
   */
  private long findPreparableSequence() {
    for (long sequence : sequenceByCheckpoint.values()) {
      if (sequence > committedSequence) {
        return sequence;
      }
    }
    return sequenceByCheckpoint.isEmpty()
            && publisher.isIncremental()
            && context.deployment().plan().checkpointIntervalMillis()
                <= MAX_EARLY_PREPARATION_INTERVAL_MILLIS
        ? staged.getSealedSequence()
        : committedSequence;
  }

  private void continuePublication() {
    backlogBytes = staged.countBytesThrough(committedSequence);
    if (publication instanceof Publication.Idle
        && staged.getReleasedSequence() < committedSequence) {
      startPublication();
    }
    continuePreparation();
  }

  private long getMaxPublicationBytes() {
    return Math.min(MAX_PUBLICATION_BYTES, context.memoryBytes());
  }

  private void startPublication() {
    ChunkRange range = staged.retainRange(committedSequence, getMaxPublicationBytes());
    if (range.lastSequence() < indivisibleSequence) {
      range.releaseBlobs();
      range = staged.retainRange(Math.min(committedSequence, indivisibleSequence), Long.MAX_VALUE);
    }
    publication = new Publication.Running(range.lastSequence(), context.scheduler().getNanoTime());
    publisher.publishChunks(range);
  }

  private void handlePublication(ShardOwnership current, long publishedSequence) {
    if (!(publication instanceof Publication.Running running)) {
      throw new IllegalStateException(
          "publishedSequence=" + publishedSequence + " follows publication=" + publication);
    }
    ownership = current;
    claimAwaited = false;
    if (publishedSequence > staged.getReleasedSequence()) {
      times.recordPublication(publishedSequence, context.scheduler().getNanoTime());
    }
    long stagedBytes = staged.getByteCount();
    staged.releaseChunks(publishedSequence);
    published =
        published.appendTransfer(
            new Transfer(
                stagedBytes - staged.getByteCount(),
                context.scheduler().getNanoTime() - running.startNanos()));
    publication = new Publication.Idle();
    continuePublication();
    confirmAtEnd();
    runBacklogListener();
  }

  /** Another shard may never confirm the checkpoint, so this one keeps its own record. */
  private void reportConfirmation(long checkpointId, long sequence, Runnable listener) {
    if (sequence <= restoredSequence
        || (snapshotState != null && snapshotState.packs().isEmpty())) {
      listener.run();
    } else if (context.deployment().mode().isPublishing()) {
      // The listener ends this task.
      publisher.recordConfirmation(checkpointId, sequence, listener);
    } else {
      publisher.scheduleConfirmationRecord(checkpointId, sequence);
      listener.run();
    }
  }

  private void runBacklogListener() {
    if (backlogListener != null) {
      backlogListener.run();
    }
    continueShutdown();
  }

  private void continueShutdown() {
    if (pendingShutdown == null) {
      return;
    }
    if (isVisible(committedSequence)) {
      publisher.recordShutdown(pendingShutdown);
      pendingShutdown = null;
    } else {
      requestConfirmation(committedSequence);
    }
  }

  /** A stop or an update that has waited for the output has also confirmed it. */
  private static boolean inheritsUnconfirmedPublication(OperatorContext context) {
    Deployment.Base base = context.deployment().base();
    return base != null
        && base.unpublished()
        && !context.deployment().startsFromSavepoint()
        && !context
            .restored()
            .readSections(UNCONFIRMED_SECTION, UnconfirmedPublication.class)
            .isEmpty();
  }

  private boolean hasUnconfirmedPublication() {
    return staged.getReleasedSequence()
        > Math.max(restoredSequence, publisher.getConfirmedSequence());
  }

  private boolean isVisible(long sequence) {
    return staged.getReleasedSequence() >= sequence && publisher.getConfirmedSequence() >= sequence;
  }

  private void confirmAtEnd() {
    if (inputTime == Times.END && builderBytes == 0 && !isClaimDeferred()) {
      requestConfirmation(staged.getLastSequence());
    }
  }

  /** Does nothing until the chunks up to {@code sequence} are published. */
  private void requestConfirmation(long sequence) {
    if (staged.getReleasedSequence() >= sequence && confirmationSequence < sequence) {
      confirmationSequence = sequence;
      publisher.confirmPublication();
    }
  }
}
