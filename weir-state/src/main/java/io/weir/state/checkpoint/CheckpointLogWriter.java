package io.weir.state.checkpoint;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.api.transport.CheckpointLog;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.TaskSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends one worker's checkpoints of one attempt to a log, and writes them to the store while the
 * log is unavailable. See journal/checkpoint-log.md.
 *
 * <p>An append never depends on a request to the store: a consolidation runs in the background, and
 * its blobs get their locations only after the leader has verified it. Thread-safe, with one write
 * in flight. No lock is held during I/O.
 */
public final class CheckpointLogWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointLogWriter.class);
  private static final long APPEND_TIMEOUT_MILLIS = 150;

  /** A timeout doubles the writes, and the store takes long for a large record too. */
  private static final int RECORD_BYTES_PER_TIMEOUT_MILLI = 4000;

  private static final int MAX_TIMED_BYTES = 2_000_000;

  /**
   * The sizes that follow from a worker's memory.
   *
   * @param maxUnstoredBytes limits the blobs that only the log has, which stay in memory
   */
  record Limits(long maxUnstoredBytes, int fragmentBytes) {
    /** For all workers of a region together, since a recovery holds them on the leader's heap. */
    private static final long MAX_UNSTORED_BYTES = 64 << 20;

    static Limits divideMemory(long bufferMemoryBytes, int workerCount) {
      return new Limits(
          Math.max(
              CheckpointLog.MAX_OBJECT_BYTES,
              Math.min(bufferMemoryBytes / 4, MAX_UNSTORED_BYTES / workerCount)),
          Math.clamp(bufferMemoryBytes / 32, 1, CheckpointLog.MAX_OBJECT_BYTES));
    }
  }

  /**
   * The arguments of a write.
   *
   * @param consolidates true if every worker also writes this checkpoint to the store
   */
  public record Request(
      long checkpointId,
      List<TaskSnapshot> snapshots,
      CheckpointOverflow overflow,
      boolean consolidates) {}

  /** An appended object that is also being written to the store. */
  private record Consolidation(
      long checkpointId, CheckpointObject object, CompletableFuture<Boolean> stored) {}

  private final JobStorage storage;
  private final ObjectStore store;
  private final Scheduler scheduler;
  private final String jobId;
  private final int objectIndex;
  private final long maxUnstoredBytes;
  private final ReferenceTracker tracker;
  private final BoundLog log;
  private final LogChain chain;
  private final FallbackWrite.Context fallbackContext;
  private @Nullable Consolidation consolidation;
  private @Nullable FallbackWrite fallback;
  private long consolidatedId;
  private long firstRecordId;

  /** The last checkpoint that has begun, and the last whose write the store has confirmed. */
  private long startedId;

  private long storedId;

  /** Only a commit lets the root trim the log. */
  private long uncommittedBytes;

  private boolean closed;

  CheckpointLogWriter(
      JobStorage storage,
      CheckpointLog checkpointLog,
      Scheduler scheduler,
      String jobId,
      int objectIndex,
      ReferenceTracker tracker,
      Limits limits) {
    this.storage = storage;
    this.scheduler = scheduler;
    this.jobId = jobId;
    this.objectIndex = objectIndex;
    this.tracker = tracker;
    store = storage.getObjectStore();
    maxUnstoredBytes = limits.maxUnstoredBytes();
    log = new BoundLog(store, checkpointLog, scheduler, jobId, objectIndex, limits.fragmentBytes());
    chain = new LogChain(2L * limits.fragmentBytes());
    fallbackContext = new FallbackWrite.Context(store, log, scheduler, new AtomicBoolean());
  }

  /**
   * Like {@link CheckpointOverflow#writeCheckpoint}, and may be retried likewise. It blocks while
   * it reads the blobs, and the result completes with the written bytes once the checkpoint is
   * durable. An attempt's first object goes to the store, so a late write of an earlier attempt
   * changes no location.
   */
  public CompletableFuture<Long> writeCheckpoint(Request request) throws IOException {
    long checkpointId = request.checkpointId();
    tracker.readManifests(request.snapshots());
    if (startWrite(checkpointId)) {
      var object = new CheckpointObject(checkpointId, objectIndex, request.snapshots());
      if (object.getBlobBytes() <= maxUnstoredBytes) {
        return appendObject(request, object);
      }
    }
    long sizeBytes = request.overflow().writeCheckpoint(objectIndex);
    finishInStore(request);
    return CompletableFuture.completedFuture(sizeBytes);
  }

  /** Returns the state after the last write. */
  public synchronized LogProgress getProgress() {
    return new LogProgress(
        firstRecordId, consolidatedId, consolidation != null, tracker.listUnverified());
  }

  public synchronized void handleCommit(long checkpointId) {
    uncommittedBytes = 0;
    // A quiet region may take no further checkpoint before a recovery demands its log.
    if (checkpointId == storedId
        && checkpointId == startedId
        && log.findBindingName() != null
        && !log.isAvailable()) {
      log.renewBinding(checkpointId + 1);
    }
  }

  /** Takes the objects that the leader has found in its store. */
  public void handleVerification(List<String> objectNames) {
    tracker.markVerified(objectNames);
  }

  public synchronized void closeLog() {
    closed = true;
    tracker.closeTracker();
    log.closeLog();
    if (fallback != null) {
      fallback.result.cancel(false);
    }
  }

  /** Returns false if the checkpoint must go to the store, as a retry does. */
  private synchronized boolean startWrite(long checkpointId) {
    if (startedId == checkpointId || closed) {
      return false;
    }
    startedId = checkpointId;
    finishConsolidation();
    String bindingName = log.findBindingName();
    boolean verified = bindingName != null && tracker.isVerified(bindingName);
    if (storedId != 0 && storedId == checkpointId - 1 && !(verified && log.isAvailable())) {
      log.renewBinding(checkpointId);
    }
    // Blobs that the disk has refused pause the tasks until the store has them.
    return verified
        && Objects.equals(bindingName, log.findBindingName())
        && uncommittedBytes <= 2 * maxUnstoredBytes
        && !storage.isSpillBlocked();
  }

  private CompletableFuture<Long> appendObject(Request request, CheckpointObject object)
      throws IOException {
    String name = getObjectName(request.checkpointId());
    LogChain.Entry entry = chain.createEntry(request.checkpointId(), object);
    byte[] record = entry.content().toBytes();
    byte[] whole = request.consolidates() ? object.toBytes() : null;
    long timeoutMillis =
        APPEND_TIMEOUT_MILLIS
            + Math.min(record.length, MAX_TIMED_BYTES) / RECORD_BYTES_PER_TIMEOUT_MILLI;
    if (log.tryAppend(name, entry.firstId(), record, timeoutMillis)) {
      chain.confirmEntry(entry);
      finishInLog(request, object, whole, entry.firstId(), record.length);
      return CompletableFuture.completedFuture((long) record.length);
    }
    chain.restartChain();
    byte[] bytes = whole == null ? object.toBytes() : whole;
    return startFallback(name, bytes)
        .thenApply(
            destination -> {
              if (destination == FallbackWrite.Destination.STORE) {
                object.markStored(0);
                finishInStore(request);
              } else {
                finishInLog(request, object, whole, request.checkpointId(), bytes.length);
              }
              return (long) bytes.length;
            });
  }

  private synchronized CompletableFuture<FallbackWrite.Destination> startFallback(
      String name, byte[] bytes) {
    var write = new FallbackWrite(fallbackContext, name, bytes);
    fallback = write;
    if (!closed) {
      write.startWrite();
    }
    return write.result;
  }

  private synchronized void finishInStore(Request request) {
    storedId = request.checkpointId();
    firstRecordId = storedId;
    consolidatedId = request.consolidates() ? storedId : consolidatedId;
    recordReferences(request, List.of(getObjectName(storedId)));
  }

  /** {@code whole} has the bytes of {@code object} if it is to be consolidated. */
  private synchronized void finishInLog(
      Request request, CheckpointObject object, byte @Nullable [] whole, long firstId, int length) {
    firstRecordId = firstId;
    uncommittedBytes += length;
    if (whole != null) {
      var started = new Consolidation(request.checkpointId(), object, new CompletableFuture<>());
      consolidation = started;
      scheduler.executeBlocking(
          () -> started.stored().complete(tryPut(getObjectName(started.checkpointId()), whole)));
    }
    recordReferences(request, List.of());
  }

  private void recordReferences(Request request, List<String> requiredNames) {
    fallback = null;
    var announcedNames = new ArrayList<String>();
    if (log.findBindingName() instanceof String bindingName) {
      announcedNames.add(bindingName);
    }
    if (consolidation != null && consolidation.stored().getNow(false)) {
      announcedNames.add(getObjectName(consolidation.checkpointId()));
    }
    tracker.recordCheckpoint(
        request.checkpointId(), request.snapshots(), requiredNames, announcedNames);
  }

  private boolean tryPut(String name, byte[] bytes) {
    try {
      store.putObject(name, ObjectContent.wrapBytes(bytes));
      return true;
    } catch (IOException exception) {
      LOGGER.warn("cannot consolidate object={}: {}", name, exception.toString());
      return false;
    }
  }

  /**
   * The collector keeps only what a consolidated checkpoint refers to. So its object needs the
   * locations of the previous consolidation, and the root starts none before that has ended.
   */
  private void finishConsolidation() {
    Consolidation pending = consolidation;
    if (pending == null || !pending.stored().isDone()) {
      return;
    }
    if (!pending.stored().join()) {
      consolidation = null;
    } else if (tracker.isVerified(getObjectName(pending.checkpointId()))) {
      pending.object().markStored(0);
      consolidatedId = pending.checkpointId();
      consolidation = null;
    }
  }

  private String getObjectName(long checkpointId) {
    return StoreLayout.getCheckpointObject(jobId, checkpointId, objectIndex);
  }
}
