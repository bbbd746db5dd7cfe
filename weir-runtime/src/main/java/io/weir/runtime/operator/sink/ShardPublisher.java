package io.weir.runtime.operator.sink;

import io.weir.api.connector.FencedException;
import io.weir.api.connector.IncrementalWriter;
import io.weir.api.connector.PipelinedWriter;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkWriter;
import io.weir.api.io.Backoff;
import io.weir.protocol.concurrent.Mailbox;
import io.weir.protocol.job.StoreLayout;
import io.weir.runtime.channel.LargeValueBudget;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.OperatorException;
import io.weir.runtime.operator.sink.ChunkPreparer.Preparation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the blocking calls of one sink shard, one at a time and off the task's thread. */
final class ShardPublisher {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardPublisher.class);
  private static final Backoff BACKOFF = new Backoff(5, 1000);

  /** For the retries of the first 10 s, so that output resumes soon after a server's failover. */
  private static final Backoff FAILOVER_BACKOFF = new Backoff(5, 200);

  private static final int FAILOVER_RETRY_COUNT = 54;

  private static final long MIN_LOGGED_PREPARATION_BYTES = 256 * 1024;

  private static final long CONFIRMATION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The retries of about a second, in which the other shards normally make their claims. */
  private static final int SILENT_BARRIER_RETRY_COUNT = 10;

  private static final String BARRIER_CAUSE =
      "the shard waits until the sink's other shards have checked their progress";

  /** The outcome of one step of a publication. */
  private enum PublicationResult {
    PUBLISHED,
    /** The rest needs a new writer, or other metadata in the progress. */
    CLAIM_REQUIRED,
    /** The {@link ClaimBarrier} lacks another shard. */
    SHARDS_UNCLAIMED
  }

  private final OperatorContext context;
  private final Sink<?> sink;
  private final ShardIdentity shard;
  private final ChunkIds chunkIds;
  private final ClaimBarrier barrier;
  private final long divertSequence;
  private final RefusalHandler refusals;
  private final StallMonitor stalls;
  private final ChunkPreparer preparer;

  /** The last restored chunk if the previous attempt has published all of them, and otherwise 0. */
  private long confirmedBaseSequence;

  /** The restored state, until {@link #confirmedBaseSequence} has been read for it. */
  private @Nullable ShardState restoredState;

  private final ObjLongConsumer<ShardOwnership> listener;
  private final Runnable confirmationListener;
  private final Mailbox mailbox;
  private volatile boolean closed;
  private volatile boolean preparationsCancelled;
  private volatile @Nullable SinkWriter writer;
  private ShardOwnership ownership;
  private volatile long publishedSequence;
  private volatile long confirmedSequence;

  /** The last chunk of the latest checkpoint that has committed in this attempt, or 0. */
  private volatile long committedSequence;

  /** The last chunk whose id the writer's claim has stored. */
  private volatile long claimedSequence;

  /** The last chunk that this attempt or an earlier one may have published. */
  private long attemptedSequence;

  /** The last chunk that a {@link PipelinedWriter} may have published ahead of its publication. */
  private volatile long announcedSequence;

  private int failureCount;

  /**
   * Creates a publisher that calls {@code listener} in the task, with the last published sequence,
   * after each publication, and {@code confirmationListener} after each confirmation.
   */
  ShardPublisher(
      OperatorContext context,
      Sink<?> sink,
      ShardState state,
      ObjLongConsumer<ShardOwnership> listener,
      Runnable confirmationListener) {
    this.confirmationListener = confirmationListener;
    this.context = context;
    this.listener = listener;
    this.sink = sink.withDefaultShardCount(context.vertex().parallelism());
    shard = ShardIdentity.of(context);
    chunkIds = state.chunkIds();
    ownership = state.ownership();
    publishedSequence = state.releasedSequence();
    attemptedSequence = state.getLastSequence();
    barrier = new ClaimBarrier(context, sink.isKeyed(), ownership);
    divertSequence = state.divertSequence();
    refusals = new RefusalHandler(context, shard, divertSequence);
    stalls = new StallMonitor(context);
    preparer =
        new ChunkPreparer(
            context.scheduler(), expired -> executeCall(() -> expirePreparation(expired)));
    restoredState = state;
    mailbox = new Mailbox(context.scheduler()::executeBlocking);
  }

  /** Returns true if other shards wait for this one's claim. Must precede all other calls. */
  boolean hasBarrier() {
    return !barrier.isPassed();
  }

  /**
   * Opens the writer if necessary, and publishes those of the committed {@code chunks} that the
   * destination lacks.
   */
  void publishChunks(ChunkRange chunks) {
    executeCall(() -> attemptPublication(chunks));
  }

  /** Returns true if a preparation may take several requests. */
  boolean isIncremental() {
    return writer instanceof IncrementalWriter;
  }

  /**
   * Lets a writer that has published all committed chunks prepare those of {@code request}. One
   * call of the writer takes several requests only within {@code maxBytes}.
   */
  void prepareChunks(ChunkPreparer.Request request, long maxBytes) {
    preparer.addRequest(request);
    executeCall(
        () -> attemptPreparation(preparer.takeRequests(request, isIncremental() ? maxBytes : 0)));
  }

  /** Confirms the publications so far without the usual delay. */
  void confirmPublication() {
    executeCall(this::attemptConfirmation);
  }

  /**
   * Records a {@link ConfirmedOutput} if the store is available, and then runs {@code
   * completionListener} in the task.
   */
  void recordConfirmation(long checkpointId, long lastSequence, Runnable completionListener) {
    mailbox.execute(
        () -> {
          try {
            if (!closed) {
              ConfirmedOutput.recordConfirmation(context, checkpointId, lastSequence);
            }
          } catch (IOException | UncheckedIOException exception) {
            LOGGER.warn(
                "{} cannot record the confirmation of checkpointId={}: {}",
                shard,
                checkpointId,
                exception.toString());
          }
          context.taskExecutor().execute(completionListener);
        });
  }

  /**
   * Like {@link #recordConfirmation}, unless the attempt ends or publishes again within a delay.
   */
  void scheduleConfirmationRecord(long checkpointId, long lastSequence) {
    scheduleIfIdle(lastSequence, () -> recordConfirmation(checkpointId, lastSequence, () -> {}));
  }

  /** Skips the preparations that have not started, since this attempt will not publish them. */
  void cancelPreparations() {
    preparationsCancelled = true;
  }

  /**
   * Discards the prepared chunks, and writes the {@link ShutdownMarker}. No publication may be
   * unconfirmed, or follow.
   */
  void recordShutdown(CompletableFuture<Void> result) {
    mailbox.execute(
        () -> {
          if (preparer.getPreparation() != null) {
            discardPreparation();
          }
          try {
            new ShutdownMarker(context).writeMarker();
          } catch (IOException | UncheckedIOException exception) {
            LOGGER.warn("{} cannot record its shutdown: {}", shard, exception.toString());
          }
          result.complete(null);
        });
  }

  /** Returns the last chunk that this attempt knows to be visible, or 0. */
  long getConfirmedSequence() {
    return confirmedSequence;
  }

  void announceChunk(byte[] chunk, long sequence) {
    if (writer instanceof PipelinedWriter pipelined && sequence <= claimedSequence) {
      pipelined.announceChunk(chunk, sequence);
    }
  }

  void announceCommit(long sequence) {
    committedSequence = sequence;
    if (sequence > announcedSequence && writer instanceof PipelinedWriter pipelined) {
      announcedSequence = sequence;
      pipelined.announceCommit(sequence);
    }
  }

  @Nullable String getStallCause() {
    return stalls.getStallCause();
  }

  void close() {
    closed = true;
    executeCall(this::closeWriter);
  }

  private void executeCall(Runnable call) {
    mailbox.execute(
        () -> LargeValueBudget.runSinkCall(shard.sinkId(), () -> stalls.runMonitoredCall(call)));
  }

  private void scheduleRetry(String cause, ChunkRange chunks) {
    Backoff backoff = failureCount < FAILOVER_RETRY_COUNT ? FAILOVER_BACKOFF : BACKOFF;
    long backoffMillis = backoff.computeDelayMillis(failureCount++);
    if (!cause.isEmpty()) {
      logRetry(backoffMillis, cause);
    }
    context
        .scheduler()
        .scheduleAction(TimeUnit.MILLISECONDS.toNanos(backoffMillis), () -> publishChunks(chunks));
  }

  private void attemptPreparation(List<ChunkPreparer.Request> requests) {
    if (requests.isEmpty()) {
      return;
    }
    try {
      // After the commit, the publication writes the rest.
      if (!closed
          && !preparationsCancelled
          && writer instanceof SinkWriter current
          && requests.getFirst().committedSequence() == publishedSequence
          && committedSequence <= publishedSequence
          && requests.getLast().range().lastSequence() <= claimedSequence
          && barrier.isPassed()) {
        preparer.writeChunks(current, requests);
      }
    } catch (IOException | RuntimeException | Error exception) {
      // The publication repeats the work with a new writer, and reports an error that persists.
      LOGGER.info(
          "{} has failed to prepare its output: {}", shard, stalls.maskText(exception.toString()));
      replaceFailedWriter();
    }
    requests.forEach(request -> request.range().releaseBlobs());
  }

  private void expirePreparation(Preparation expired) {
    if (!expired.equals(preparer.getPreparation())
        || committedSequence > expired.committedSequence()) {
      return;
    }
    LOGGER.info(
        "{} discards byteCount={} of prepared output, which has no commit after ageMillis={}",
        shard,
        expired.byteCount(),
        TimeUnit.NANOSECONDS.toMillis(context.scheduler().getNanoTime() - expired.startNanos()));
    discardPreparation();
  }

  private void discardPreparation() {
    preparer.clearPreparation();
    try {
      if (writer instanceof IncrementalWriter incremental) {
        incremental.discardChunks();
      } else {
        closeWriter();
      }
    } catch (IOException | RuntimeException | Error _) {
      replaceFailedWriter();
    }
  }

  /**
   * A failed writer may leave its transaction open until the next claim. Without a commit no
   * publication makes that claim, so the confirmation does.
   */
  private void replaceFailedWriter() {
    closeWriter();
    scheduleConfirmation(publishedSequence);
  }

  private void attemptPublication(ChunkRange chunks) {
    try {
      long startNanos = context.scheduler().getNanoTime();
      logPreparation(startNanos);
      PublicationResult result = PublicationResult.CLAIM_REQUIRED;
      while (!closed && result == PublicationResult.CLAIM_REQUIRED) {
        result = writeChunks(chunks);
        switch (result) {
          case PUBLISHED -> completePublication(chunks, startNanos);
          case CLAIM_REQUIRED -> closeWriter();
          case SHARDS_UNCLAIMED -> {
            scheduleRetry(failureCount < SILENT_BARRIER_RETRY_COUNT ? "" : BARRIER_CAUSE, chunks);
            return;
          }
        }
      }
    } catch (FencedException exception) {
      failTask(new UncheckedIOException(exception.getMessage(), exception));
    } catch (IOException | UncheckedIOException exception) {
      closeWriter();
      scheduleRetry(exception.toString(), chunks);
      return;
    } catch (RuntimeException | Error exception) {
      failTask(exception);
    }
    chunks.releaseBlobs();
  }

  private void logPreparation(long nowNanos) {
    if (LOGGER.isDebugEnabled()
        && preparer.getPreparation() instanceof Preparation prepared
        && prepared.byteCount() >= MIN_LOGGED_PREPARATION_BYTES) {
      LOGGER.debug(
          "prepared sink={} shard={} byteCount={} writeMicros={} idleMicros={}",
          context.vertex().id(),
          context.getTaskIndex(),
          prepared.byteCount(),
          TimeUnit.NANOSECONDS.toMicros(prepared.endNanos() - prepared.startNanos()),
          TimeUnit.NANOSECONDS.toMicros(nowNanos - prepared.endNanos()));
    }
  }

  private void completePublication(ChunkRange chunks, long startNanos) {
    LOGGER.debug(
        "sink={} shard={} byteCount={} publishMicros={}",
        context.vertex().id(),
        context.getTaskIndex(),
        chunks.countBytes(),
        TimeUnit.NANOSECONDS.toMicros(context.scheduler().getNanoTime() - startNanos));
    failureCount = 0;
    scheduleConfirmation(publishedSequence);
    stalls.setStallCause(null);
    ShardOwnership current = ownership;
    long sequence = publishedSequence;
    context.taskExecutor().execute(() -> listener.accept(current, sequence));
  }

  /** A later publication makes the confirmation unnecessary. */
  private void scheduleConfirmation(long sequence) {
    scheduleIfIdle(sequence, () -> executeCall(this::attemptConfirmation));
  }

  private void scheduleIfIdle(long sequence, Runnable action) {
    context
        .scheduler()
        .scheduleAction(
            CONFIRMATION_DELAY_NANOS,
            () -> {
              if (!closed && publishedSequence == sequence) {
                action.run();
              }
            });
  }

  private void attemptConfirmation() {
    try {
      if (!closed) {
        openWriter().confirmPublication();
        confirmedSequence = publishedSequence;
        context.taskExecutor().execute(confirmationListener);
        if (failureCount == 0) {
          stalls.setStallCause(null);
        }
      }
    } catch (FencedException exception) {
      failTask(new UncheckedIOException(exception.getMessage(), exception));
    } catch (IOException | UncheckedIOException exception) {
      closeWriter();
      logRetry(TimeUnit.NANOSECONDS.toMillis(CONFIRMATION_DELAY_NANOS), exception.toString());
      scheduleConfirmation(publishedSequence);
    } catch (RuntimeException | Error exception) {
      failTask(exception);
    }
  }

  private void logRetry(long delayMillis, String cause) {
    stalls.setStallCause(cause);
    LOGGER.warn("{} retries in {} ms: {}", shard, delayMillis, stalls.getStallCause());
  }

  /** Returns the open writer, or a new one. */
  private SinkWriter openWriter() throws IOException {
    SinkWriter current = writer;
    if (current != null) {
      return current;
    }
    if (restoredState != null) {
      confirmedBaseSequence = ConfirmedOutput.readConfirmedSequence(context, restoredState);
      if (ownership.fresh()
          && restoredState.getLastSequence() > 0
          && context.storage().hasMarker(getFirstClaimMarker())) {
        ownership = ownership.withEarlierClaim();
      }
      restoredState = null;
    }
    attemptedSequence = Math.max(attemptedSequence, announcedSequence);
    var check =
        new ProgressCheck(
            shard,
            ownership,
            chunkIds,
            publishedSequence,
            confirmedBaseSequence,
            attemptedSequence);
    var claim = new CheckedClaim(context, check, divertSequence);
    current = claim.claimShard(sink);
    if (ownership.fresh()) {
      recordFirstClaim(current);
    }
    long sequence = current.getPublishedSequence();
    failureCount = sequence > publishedSequence ? 0 : failureCount;
    publishedSequence = sequence;
    claimedSequence = chunkIds.findLastClaimedSequence(sequence);
    ownership = ownership.withClaim(false);
    writer = current;
    barrier.checkClaim(claim);
    return current;
  }

  /** Chunks can be visible before a checkpoint has the claim, so absent progress is no proof. */
  private void recordFirstClaim(SinkWriter claimed) throws IOException {
    try {
      context.storage().putMarker(getFirstClaimMarker());
    } catch (IOException | RuntimeException exception) {
      claimed.close();
      throw exception;
    }
  }

  private String getFirstClaimMarker() {
    return StoreLayout.getFirstClaimObject(
        context.deployment().job().getSubmissionId(),
        shard.sinkId(),
        shard.index(),
        chunkIds.logId());
  }

  private PublicationResult writeChunks(ChunkRange range) throws IOException {
    SinkWriter current = openWriter();
    if (!barrier.tryPass()) {
      return PublicationResult.SHARDS_UNCLAIMED;
    }
    ownership = ownership.withClaim(true);
    ChunkRange claimed = range.limitTo(claimedSequence);
    // Any prepared chunk commits all of them, so their transaction need not wait for the store.
    if (current instanceof IncrementalWriter
        && preparer.getPreparation() != null
        && !claimed.isLocal()
        && !publishRange(current, claimed.limitTo(claimed.findPackEndAfter(publishedSequence)))) {
      return PublicationResult.CLAIM_REQUIRED;
    }
    return publishRange(current, claimed) && publishedSequence >= range.lastSequence()
        ? PublicationResult.PUBLISHED
        : PublicationResult.CLAIM_REQUIRED;
  }

  /** Returns false if the rest of {@code range} requires a new claim. */
  private boolean publishRange(SinkWriter current, ChunkRange range) throws IOException {
    long lastSequence = range.lastSequence();
    List<byte[]> chunks = range.readChunksAfter(publishedSequence);
    attemptedSequence = Math.max(attemptedSequence, lastSequence);
    while (!chunks.isEmpty()) {
      boolean diverting = refusals.mustDivertRecords(publishedSequence);
      long sequence = diverting ? publishedSequence + 1 : lastSequence;
      boolean published =
          diverting
              ? refusals.publishAcceptedRecords(current, chunks.getFirst(), sequence)
              : refusals.publishAllRecords(current, chunks, publishedSequence, sequence);
      if (!published) {
        return false;
      }
      failureCount = diverting ? 0 : failureCount;
      chunks = diverting ? chunks.subList(1, chunks.size()) : List.of();
      publishedSequence =
          current instanceof IncrementalWriter ? current.getPublishedSequence() : sequence;
      preparer.clearPreparation();
    }
    return true;
  }

  private void failTask(Throwable failure) {
    closed = true;
    context
        .taskExecutor()
        .execute(
            () -> {
              context.record().setDerived(0, 0);
              throw OperatorException.attribute(context.vertex().id(), failure);
            });
  }

  private void closeWriter() {
    SinkWriter closing = writer;
    writer = null;
    preparer.clearPreparation();
    try {
      if (closing != null) {
        closing.close();
      }
    } catch (RuntimeException | Error exception) {
      LOGGER.warn(
          "sink={} shard={} failed to close its writer",
          context.vertex().id(),
          context.getTaskIndex(),
          exception);
    }
  }
}
