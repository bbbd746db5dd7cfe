package io.weir.runtime.operator.sink;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.FencedException;
import io.weir.api.connector.PipelinedWriter;
import io.weir.api.connector.RecordDiverter.RefusedRecord;
import io.weir.api.connector.RecordRefusedException;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkWriter;
import io.weir.api.io.Backoff;
import io.weir.protocol.concurrent.Mailbox;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.SecretMask;
import io.weir.protocol.job.StoreLayout;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.OperatorException;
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

  /** Outlasts a leader election. In a longer outage, no transaction stays open. */
  private static final long MAX_PREPARED_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long CONFIRMATION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A call that lasts this long is reported, since its own timeout may take minutes. */
  private static final long STALLED_CALL_SECONDS = 5;

  private final OperatorContext context;
  private final ShardIdentity shard;
  private final ShardClaimer claimer;
  private final PublicationLimit limit;
  private final ShutdownMarker shutdownMarker;
  private final long divertSequence;

  /** The last restored chunk if the previous attempt has published all of them, and otherwise 0. */
  private long confirmedBaseSequence;

  /** The restored state, until {@link #confirmedBaseSequence} has been read for it. */
  private @Nullable ShardState restoredState;

  private final ObjLongConsumer<ShardOwnership> listener;
  private final Runnable confirmationListener;
  private final Mailbox mailbox;
  private volatile boolean closed;
  private volatile @Nullable String stallCause;
  private volatile @Nullable Long callStartNanos;
  private volatile @Nullable SinkWriter writer;
  private ShardOwnership ownership;
  private volatile long publishedSequence;
  private volatile long confirmedSequence;

  /** The last chunk that this attempt or an earlier one may have published. */
  private long attemptedSequence;

  /** The last chunk that a {@link PipelinedWriter} may have published ahead of its publication. */
  private volatile long announcedSequence;

  /** The last chunk of a publication that the destination has refused. */
  private long refusedSequence;

  /** The last chunk whose refused records this attempt has stored, and their contents. */
  private long divertedSequence;

  private List<String> divertedContents = List.of();
  private int failureCount;

  /**
   * Creates a publisher that calls {@code listener} in the task, with the last published sequence,
   * after each publication and after a conflict, and {@code confirmationListener} after each
   * confirmation.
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
    shard = ShardIdentity.of(context, sink.isKeyed());
    ownership = state.ownership();
    publishedSequence = state.releasedSequence();
    attemptedSequence = state.getLastSequence();
    limit = new PublicationLimit(context, state);
    divertSequence = state.divertSequence();
    restoredState = state;
    shutdownMarker = new ShutdownMarker(context);
    claimer = new ShardClaimer(context, sink, state);
    mailbox = new Mailbox(context.scheduler()::executeBlocking);
  }

  PublicationLimit getLimit() {
    return limit;
  }

  /**
   * Checks the progress without a claim, and runs {@code passListener} in the task if it passes.
   */
  void checkProgress(Runnable passListener) {
    executeCall(() -> attemptCheck(passListener));
  }

  /**
   * Opens the writer if necessary, and publishes those of the committed {@code chunks} that the
   * destination lacks.
   */
  void publishChunks(ChunkRange chunks) {
    executeCall(() -> attemptPublication(chunks));
  }

  /**
   * Lets an idle writer prepare those {@code chunks} that follow {@code committedSequence}. They
   * must belong to one checkpoint, and fit in one publication.
   */
  void prepareChunks(ChunkRange chunks, long committedSequence) {
    executeCall(() -> attemptPreparation(chunks, committedSequence));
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

  /** Writes the {@link ShutdownMarker}. No publication may be unconfirmed, or follow. */
  void recordShutdown(CompletableFuture<Void> result) {
    mailbox.execute(
        () -> {
          try {
            shutdownMarker.writeMarker();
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
    if (writer instanceof PipelinedWriter pipelined) {
      pipelined.announceChunk(chunk, sequence);
    }
  }

  void announceCommit(long sequence) {
    if (sequence > announcedSequence && writer instanceof PipelinedWriter pipelined) {
      announcedSequence = sequence;
      pipelined.announceCommit(sequence);
    }
  }

  /**
   * Returns the error, without secrets, of the last call unless that has succeeded, or else the
   * duration of a long call.
   */
  @Nullable String getStallCause() {
    String cause = stallCause;
    Long startNanos = callStartNanos;
    if (cause != null || startNanos == null) {
      return cause;
    }
    long seconds = TimeUnit.NANOSECONDS.toSeconds(context.scheduler().getNanoTime() - startNanos);
    return seconds < STALLED_CALL_SECONDS
        ? null
        : "the sink has waited %d s for its destination, which is unreachable, locked or slow"
            .formatted(seconds);
  }

  void close() {
    closed = true;
    executeCall(this::closeWriter);
  }

  private void executeCall(Runnable call) {
    mailbox.execute(
        () -> {
          callStartNanos = context.scheduler().getNanoTime();
          try {
            call.run();
          } finally {
            callStartNanos = null;
          }
        });
  }

  private void attemptCheck(Runnable passListener) {
    try {
      if (!closed) {
        claimer.checkShard(createCheck());
        failureCount = 0;
        setStallCause(null);
        context.taskExecutor().execute(passListener);
      }
    } catch (IOException | UncheckedIOException exception) {
      scheduleRetry(exception, () -> attemptCheck(passListener));
    } catch (RuntimeException | Error exception) {
      stopPublishing(exception);
    }
  }

  private void scheduleRetry(Exception failure, Runnable call) {
    long backoffMillis = BACKOFF.computeDelayMillis(failureCount++);
    logRetry(backoffMillis, failure);
    context
        .scheduler()
        .scheduleAction(TimeUnit.MILLISECONDS.toNanos(backoffMillis), () -> executeCall(call));
  }

  private void attemptPreparation(ChunkRange chunks, long committedSequence) {
    long lastSequence = chunks.lastSequence();
    try {
      if (!closed && writer != null && committedSequence == publishedSequence) {
        writer.prepareChunks(chunks.readChunksAfter(committedSequence), lastSequence);
        context
            .scheduler()
            .scheduleAction(MAX_PREPARED_NANOS, () -> expirePreparation(lastSequence));
      }
    } catch (IOException | RuntimeException | Error _) {
      // The publication repeats the work with a new writer, and reports an error that persists.
      closeWriter();
    }
    chunks.releaseBlobs();
  }

  private void expirePreparation(long lastSequence) {
    if (publishedSequence < lastSequence) {
      executeCall(
          () -> {
            if (publishedSequence < lastSequence) {
              closeWriter();
            }
          });
    }
  }

  private void attemptPublication(ChunkRange chunks) {
    try {
      if (!closed) {
        long startNanos = context.scheduler().getNanoTime();
        writeChunks(chunks);
        LOGGER.debug(
            "sink={} publishMicros={}",
            context.vertex().id(),
            TimeUnit.NANOSECONDS.toMicros(context.scheduler().getNanoTime() - startNanos));
        failureCount = 0;
        scheduleConfirmation(publishedSequence);
        setStallCause(null);
        notifyListener();
      }
    } catch (FencedException exception) {
      stopPublishing(new UncheckedIOException(exception.getMessage(), exception));
    } catch (IOException | UncheckedIOException exception) {
      closeWriter();
      scheduleRetry(exception, () -> attemptPublication(chunks));
      return;
    } catch (RuntimeException | Error exception) {
      stopPublishing(exception);
    }
    chunks.releaseBlobs();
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
          setStallCause(null);
        }
      }
    } catch (FencedException exception) {
      stopPublishing(new UncheckedIOException(exception.getMessage(), exception));
    } catch (IOException | UncheckedIOException exception) {
      closeWriter();
      logRetry(TimeUnit.NANOSECONDS.toMillis(CONFIRMATION_DELAY_NANOS), exception);
      scheduleConfirmation(publishedSequence);
    } catch (RuntimeException | Error exception) {
      stopPublishing(exception);
    }
  }

  private void logRetry(long delayMillis, Exception exception) {
    setStallCause(exception);
    LOGGER.warn("{} retries in {} ms: {}", shard, delayMillis, stallCause);
  }

  private void setStallCause(@Nullable Throwable failure) {
    if (failure != null || stallCause != null) {
      var mask = new SecretMask(context.deployment().job().parameters());
      stallCause = failure == null ? null : mask.maskText(failure.toString());
      context.wakeUp().run();
    }
  }

  /** Returns the open writer, or a new one. */
  private SinkWriter openWriter() throws IOException {
    if (writer == null) {
      attemptedSequence = Math.max(attemptedSequence, announcedSequence);
      ShardClaimer.Claim claim = claimShard();
      writer = claim.writer();
      failureCount = claim.sequence() > publishedSequence ? 0 : failureCount;
      publishedSequence = claim.sequence();
      attemptedSequence = Math.max(attemptedSequence, publishedSequence);
      ownership =
          ownership
              .withResetCount(claim.resetCount())
              .withDisplacedJob(claim.displacedJobSequence());
      ownership = claim.isRecorded() ? ownership.withRecordedProgress() : ownership;
    }
    return writer;
  }

  private ProgressCheck createCheck() throws IOException {
    if (restoredState != null) {
      confirmedBaseSequence = ConfirmedOutput.readConfirmedSequence(context, restoredState);
      restoredState = null;
    }
    return new ProgressCheck(
        shard,
        ownership,
        publishedSequence,
        limit.applyLimit(attemptedSequence),
        confirmedBaseSequence,
        shutdownMarker::coversProgress);
  }

  private ShardClaimer.Claim claimShard() throws IOException {
    var _ = limit.refreshLimit();
    String checkedDigest = limit.computeCheckedDigest();
    ShardClaimer.Claim claim;
    try {
      claim = claimer.claimShard(createCheck(), divertSequence, checkedDigest);
    } catch (ProgressConflictException conflict) {
      // A writer of an earlier attempt may have published since the refresh.
      if (!limit.refreshLimit()) {
        throw conflict;
      }
      claim = claimer.claimShard(createCheck(), divertSequence, checkedDigest);
    }
    try {
      limit.removeLimit();
      shutdownMarker.deleteOriginMarker();
    } catch (IOException | RuntimeException exception) {
      claim.writer().close();
      throw exception;
    }
    return claim;
  }

  private void writeChunks(ChunkRange range) throws IOException {
    SinkWriter current = openWriter();
    List<byte[]> chunks = range.readChunksAfter(publishedSequence);
    attemptedSequence = Math.max(attemptedSequence, range.lastSequence());
    while (!chunks.isEmpty()) {
      boolean diverting = publishedSequence < Math.min(refusedSequence, divertSequence);
      long sequence = diverting ? publishedSequence + 1 : range.lastSequence();
      if (diverting) {
        publishAcceptedRecords(current, chunks.getFirst(), sequence);
      } else {
        publishAllRecords(current, chunks, sequence);
      }
      chunks = diverting ? chunks.subList(1, chunks.size()) : List.of();
      publishedSequence = sequence;
      ownership = ownership.withRecordedProgress();
    }
  }

  /**
   * Fails once after it has stored the refused records. The retry's claim then adds a marker to the
   * progress that only a store with those records has, as {@link MetadataClaim} requires.
   */
  private void publishAcceptedRecords(SinkWriter current, byte[] chunk, long sequence)
      throws IOException {
    current.publishAcceptedRecords(
        chunk,
        sequence,
        records -> {
          List<String> contents = records.stream().map(RefusedRecord::content).toList();
          if (divertedSequence != sequence || !divertedContents.equals(contents)) {
            new DivertedRecords(context, sequence).divertRecords(records);
            divertedContents = contents;
            divertedSequence = sequence;
            throw new IOException("diverting a record: a claim must record sequence=" + sequence);
          }
        });
    failureCount = 0;
  }

  private void publishAllRecords(SinkWriter current, List<byte[]> chunks, long lastSequence)
      throws IOException {
    try {
      current.publishChunks(chunks, lastSequence);
    } catch (RecordRefusedException exception) {
      refusedSequence = lastSequence;
      if (publishedSequence < divertSequence) {
        throw new IOException("diverting a record: " + exception.getMessage(), exception);
      }
      throw new RecordRefusedException(
          "%s: the destination refuses a committed record. Make it accept the record, or run `%s` to move the record to the store's %s and publish the rest: %s"
              .formatted(
                  shard,
                  shard.formatCommand(Repair.Action.DIVERT_RECORD),
                  StoreLayout.getDivertedPrefix(context.deployment().job().id()),
                  exception.getMessage()),
          exception);
    }
  }

  private void notifyListener() {
    ShardOwnership current = ownership;
    long sequence = publishedSequence;
    context.taskExecutor().execute(() -> listener.accept(current, sequence));
  }

  /** A pending reset outlasts a conflict, so that a later attempt applies it. */
  private void stopPublishing(Throwable failure) {
    closed = true;
    if (failure instanceof ProgressConflictException
        && ownership.permission() != ShardOwnership.Permission.RESET) {
      setStallCause(failure);
      ownership = ownership.withConflict(requireNonNull(failure.getMessage()));
      notifyListener();
    } else {
      failTask(failure);
    }
  }

  private void failTask(Throwable failure) {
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
