package io.weir.state.checkpoint;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.Backoff;
import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.api.transport.CheckpointLog;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.LogBinding;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.TaskSnapshot;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends one worker's checkpoint objects of one attempt to a log, and writes them to the store
 * while the log is unavailable. See journal/checkpoint-log.md.
 *
 * <p>A blob gets a location only in the store. So an appended object repeats the blobs since the
 * last consolidation and refers to no other record, and a recovery copies one object per worker.
 */
public final class CheckpointLogWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointLogWriter.class);
  private static final long APPEND_TIMEOUT_MILLIS = 150;
  private static final Backoff BINDING_BACKOFF = new Backoff(100, 10_000);

  /** Less frequent checkpoints go to the store, so that the log holds only the last seconds. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private enum State {
    UNBOUND,
    BINDING,
    BOUND,
    CLOSED
  }

  /** An appended object that is also being written to the store. */
  private record Consolidation(
      CheckpointObject object, String name, ObjectContent content, AtomicBoolean stored) {}

  private final ObjectStore store;
  private final CheckpointLog log;
  private final Scheduler scheduler;
  private final String jobId;
  private final int objectIndex;
  private final int consolidationInterval;
  private final AtomicReference<State> state = new AtomicReference<>(State.UNBOUND);

  /** A retry writes the same bytes, since the failed write may still take effect. */
  private @Nullable CheckpointObject unconfirmedObject;

  private @Nullable Consolidation consolidation;
  private long lastStoredId;
  private long lastWriteNanos;
  private volatile long nextBindingNanos;
  private final AtomicInteger failureCount = new AtomicInteger();

  /** The log in the latest binding that may be in the store. */
  private volatile String boundLogId = LogBinding.NO_LOG;

  private volatile @Nullable String bindingName;
  private List<String> requiredNames = List.of();

  CheckpointLogWriter(
      ObjectStore store, CheckpointLog log, Scheduler scheduler, JobSpec job, int objectIndex) {
    this.store = store;
    this.log = log;
    this.scheduler = scheduler;
    jobId = job.id();
    consolidationInterval = CheckpointLogs.readConsolidationInterval(job);
    this.objectIndex = objectIndex;
    nextBindingNanos = scheduler.getNanoTime();
  }

  /**
   * Like {@link JobStorage#writeCheckpoint}. An attempt's first object goes to the store, so a late
   * write of an earlier attempt changes no location.
   */
  public synchronized long writeCheckpoint(long checkpointId, List<TaskSnapshot> snapshots)
      throws IOException {
    boolean consolidated =
        CheckpointLogs.getConsolidatedId(checkpointId, consolidationInterval) == checkpointId;
    finishConsolidation(consolidated);
    // Recovery assumes that no append is repeated, and none directly follows a failed one.
    boolean appendable = state.get() == State.BOUND && unconfirmedObject == null;
    // The previous checkpoint is durable, so no recovery needs this worker's earlier records.
    if (lastStoredId != 0 && lastStoredId == checkpointId - 1) {
      if (scheduler.getNanoTime() - nextBindingNanos >= 0
          && state.compareAndSet(State.UNBOUND, State.BINDING)) {
        lastStoredId = 0;
        scheduler.executeBlocking(() -> bindLog(checkpointId));
      } else if (followsPause() && state.compareAndSet(State.BOUND, State.BINDING)) {
        lastStoredId = 0;
        appendable = false;
        scheduler.executeBlocking(() -> verifyBinding(checkpointId));
      }
    }
    if (unconfirmedObject == null) {
      unconfirmedObject = new CheckpointObject(checkpointId, objectIndex, snapshots);
    }
    CheckpointObject object = unconfirmedObject;
    String name = StoreLayout.getCheckpointObject(jobId, checkpointId, objectIndex);
    if (!appendable || !tryAppend(object, name, consolidated)) {
      store.putObject(name, object);
      object.markStored(0);
      lastStoredId = checkpointId;
      requiredNames = List.of(name);
    } else {
      requiredNames = List.of(requireNonNull(bindingName));
    }
    unconfirmedObject = null;
    lastWriteNanos = scheduler.getNanoTime();
    return object.getSizeBytes();
  }

  /** Returns the last written object if it is in the store, and otherwise the log's binding. */
  public synchronized List<String> listRequiredNames() {
    return requiredNames;
  }

  /** Blocks until a write in progress has ended. */
  public synchronized void closeLog() {
    if (state.getAndSet(State.CLOSED) != State.BINDING) {
      log.close();
    }
  }

  private boolean followsPause() {
    return scheduler.getNanoTime() - lastWriteNanos > MAX_PAUSE_NANOS;
  }

  private boolean tryAppend(CheckpointObject object, String name, boolean consolidated)
      throws IOException {
    if (object.getSizeBytes() > CheckpointLog.MAX_OBJECT_BYTES || followsPause()) {
      return false;
    }
    byte[] bytes = object.toBytes();
    try {
      log.appendObject(name, bytes, APPEND_TIMEOUT_MILLIS);
    } catch (IOException | RuntimeException exception) {
      recordFailure(exception);
      state.set(State.UNBOUND);
      return false;
    }
    failureCount.set(0);
    if (consolidated) {
      var started =
          new Consolidation(object, name, ObjectContent.wrapBytes(bytes), new AtomicBoolean());
      consolidation = started;
      scheduler.executeBlocking(() -> tryConsolidation(started));
    }
    return true;
  }

  private void tryConsolidation(Consolidation started) {
    try {
      store.putObject(started.name(), started.content());
      started.stored().set(true);
    } catch (IOException exception) {
      LOGGER.warn("cannot consolidate object={}: {}", started.name(), exception.toString());
    }
  }

  /**
   * The collector keeps only what a consolidated checkpoint refers to. So its object needs the
   * locations of the previous consolidation, which later objects use.
   */
  private void finishConsolidation(boolean required) throws IOException {
    Consolidation pending = consolidation;
    if (pending != null && (required || pending.stored().get())) {
      if (!pending.stored().get()) {
        store.putObject(pending.name(), pending.content());
      }
      pending.object().markStored(0);
      consolidation = null;
    }
  }

  /**
   * Without appends, nothing else notices that the log is gone, and a recovery would demand it.
   * Owns the log like {@link #bindLog}.
   */
  private void verifyBinding(long checkpointId) {
    boolean intact;
    try {
      intact = log.fetchRange().filter(range -> range.logId().equals(boundLogId)).isPresent();
    } catch (IOException | RuntimeException _) {
      intact = false;
    }
    if (!intact && state.get() == State.BINDING) {
      bindLog(checkpointId);
    } else if (!state.compareAndSet(State.BINDING, State.BOUND)) {
      log.close();
    }
  }

  /** Owns the log while the state is {@link State#BINDING}. */
  private void bindLog(long checkpointId) {
    State result = State.BOUND;
    try {
      if (!boundLogId.equals(LogBinding.NO_LOG)) {
        new LogBinding(jobId, checkpointId, objectIndex, LogBinding.NO_LOG, 0).writeTo(store);
        boundLogId = LogBinding.NO_LOG;
      }
      CheckpointLog.Range range = log.ensureLog();
      boundLogId = range.logId();
      var binding = new LogBinding(jobId, checkpointId, objectIndex, boundLogId, range.endOffset());
      binding.writeTo(store);
      bindingName = binding.getObjectName();
      LOGGER.info("job={} appends its checkpoints to logId={}", jobId, boundLogId);
    } catch (IOException | RuntimeException exception) {
      recordFailure(exception);
      result = State.UNBOUND;
    }
    if (!state.compareAndSet(State.BINDING, result)) {
      log.close();
    }
  }

  private void recordFailure(Exception cause) {
    long backoffMillis = BINDING_BACKOFF.computeDelayMillis(failureCount.getAndIncrement());
    nextBindingNanos = scheduler.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(backoffMillis);
    LOGGER.warn(
        "job={} writes its checkpoints to the store instead of the log for {} ms: {}",
        jobId,
        backoffMillis,
        cause.toString());
  }
}
