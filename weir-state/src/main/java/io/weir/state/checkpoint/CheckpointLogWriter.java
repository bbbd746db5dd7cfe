package io.weir.state.checkpoint;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.api.transport.CheckpointLog;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.TaskSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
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
 * the blobs of any object in the store get their locations only after the leader has verified it,
 * unless they exceed the {@link Limits}. Thread-safe, with one write in flight. No lock is held
 * during I/O.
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

  /**
   * An object in the store whose blobs get their locations once the leader has verified it.
   *
   * @param stored completes with false if its write has failed
   */
  private record PendingObject(
      long checkpointId,
      CheckpointObject object,
      boolean consolidates,
      CompletableFuture<Boolean> stored) {}

  private enum WriteMode {
    APPEND,
    /** The log has no verified binding. */
    STORE,
    /** The blobs get their locations at once, so later checkpoints wait for the verification. */
    STORE_AND_EVICT
  }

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
  private @Nullable PendingObject pendingObject;
  private @Nullable FallbackWrite fallback;
  private long consolidatedId;
  private long firstRecordId;

  /** The last checkpoint that has begun, and the last whose write the store has confirmed. */
  private long startedId;

  private long storedId;

  /** Only a commit lets the root trim the log, and ends the repetition of unverified blobs. */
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
   * durable.
   */
  public CompletableFuture<Long> writeCheckpoint(Request request) throws IOException {
    long checkpointId = request.checkpointId();
    tracker.readManifests(request.snapshots());
    WriteMode mode = startWrite(request);
    if (mode != WriteMode.STORE_AND_EVICT) {
      var object = new CheckpointObject(checkpointId, objectIndex, request.snapshots());
      if (object.getBlobBytes() <= maxUnstoredBytes) {
        return mode == WriteMode.APPEND
            ? appendObject(request, object)
            : writeFallback(request, object, object.toBytes(), false);
      }
    }
    long sizeBytes = request.overflow().writeCheckpoint(objectIndex);
    finishInStore(request, null);
    return CompletableFuture.completedFuture(sizeBytes);
  }

  /** Returns the state after the last write. */
  public synchronized LogProgress getProgress() {
    boolean consolidating = pendingObject != null && pendingObject.consolidates();
    return new LogProgress(firstRecordId, consolidatedId, consolidating, tracker.listUnverified());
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

  private synchronized WriteMode startWrite(Request request) {
    long checkpointId = request.checkpointId();
    if (startedId == checkpointId || closed) {
      return WriteMode.STORE_AND_EVICT;
    }
    if (startedId == 0) {
      // A rollback in place shares blobs with the writes of earlier attempts, which may end late.
      request.snapshots().stream()
          .flatMap(TaskSnapshot::streamAllBlobs)
          .forEach(blob -> ((StoredBlob) blob).ignoreWritesBefore(checkpointId));
    }
    startedId = checkpointId;
    applyVerifiedObject();
    String bindingName = log.findBindingName();
    boolean verified = bindingName != null && tracker.isVerified(bindingName);
    if (storedId != 0 && storedId == checkpointId - 1 && !(verified && log.isAvailable())) {
      log.renewBinding(checkpointId);
    }
    // Blobs that the disk has refused pause the tasks until the store has them.
    if (uncommittedBytes > 2 * maxUnstoredBytes || storage.isSpillBlocked()) {
      return WriteMode.STORE_AND_EVICT;
    }
    return verified && Objects.equals(bindingName, log.findBindingName())
        ? WriteMode.APPEND
        : WriteMode.STORE;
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
    return writeFallback(request, object, whole == null ? object.toBytes() : whole, true);
  }

  /** {@code bytes} are those of {@code object}. */
  private synchronized CompletableFuture<Long> writeFallback(
      Request request, CheckpointObject object, byte[] bytes, boolean allowsAppend) {
    chain.restartChain();
    var write = new FallbackWrite(fallbackContext, getObjectName(request.checkpointId()), bytes);
    fallback = write;
    if (!closed) {
      write.startWrite(allowsAppend);
    }
    return write.result.thenApply(
        destination -> {
          if (destination == FallbackWrite.Destination.STORE) {
            finishInStore(request, object);
          } else {
            byte[] whole = request.consolidates() ? bytes : null;
            finishInLog(request, object, whole, request.checkpointId(), bytes.length);
          }
          return (long) bytes.length;
        });
  }

  /** {@code object} is null if its blobs already have their locations. */
  private synchronized void finishInStore(Request request, @Nullable CheckpointObject object) {
    storedId = request.checkpointId();
    firstRecordId = storedId;
    chain.restartChain();
    if (object != null) {
      uncommittedBytes += object.getBlobBytes();
      trackObject(request, object, CompletableFuture.completedFuture(true));
    } else if (request.consolidates()) {
      pendingObject = null;
      consolidatedId = storedId;
    }
    recordReferences(request, List.of(getObjectName(storedId)));
  }

  /** {@code whole} has the bytes of {@code object} if it is to be consolidated. */
  private synchronized void finishInLog(
      Request request, CheckpointObject object, byte @Nullable [] whole, long firstId, int length) {
    firstRecordId = firstId;
    uncommittedBytes += length;
    if (whole != null) {
      String name = getObjectName(request.checkpointId());
      trackObject(
          request,
          object,
          CompletableFuture.supplyAsync(() -> tryPut(name, whole), scheduler::executeBlocking));
    }
    recordReferences(request, List.of());
  }

  /**
   * The collector keeps only what a consolidated checkpoint refers to, so no earlier object may
   * give a blob its location afterwards. The root starts no consolidation before the previous one
   * has ended. Any other object gives no locations if one is pending, which bounds the memory.
   */
  private void trackObject(
      Request request, CheckpointObject object, CompletableFuture<Boolean> stored) {
    if (request.consolidates() || pendingObject == null) {
      pendingObject =
          new PendingObject(request.checkpointId(), object, request.consolidates(), stored);
    }
  }

  private void recordReferences(Request request, List<String> requiredNames) {
    fallback = null;
    var announcedNames = new ArrayList<String>();
    if (log.findBindingName() instanceof String bindingName) {
      announcedNames.add(bindingName);
    }
    if (pendingObject != null && pendingObject.stored().getNow(false)) {
      announcedNames.add(getObjectName(pendingObject.checkpointId()));
    }
    tracker.recordCheckpoint(
        request.checkpointId(), request.snapshots(), requiredNames, announcedNames);
  }

  private boolean tryPut(String name, byte[] bytes) {
    try {
      store.putObject(name, ObjectContent.wrapBytes(bytes));
      return true;
    } catch (IOException | UncheckedIOException exception) {
      LOGGER.warn("cannot consolidate object={}: {}", name, exception.toString());
      return false;
    }
  }

  /** Throws if the pending object's write has ended with an exception other than an I/O error. */
  private void applyVerifiedObject() {
    PendingObject pending = pendingObject;
    if (pending == null || !pending.stored().isDone()) {
      return;
    }
    if (!pending.stored().join()) {
      pendingObject = null;
    } else if (tracker.isVerified(getObjectName(pending.checkpointId()))) {
      pending.object().markStored(0);
      consolidatedId = pending.consolidates() ? pending.checkpointId() : consolidatedId;
      pendingObject = null;
    }
  }

  private String getObjectName(long checkpointId) {
    return StoreLayout.getCheckpointObject(jobId, checkpointId, objectIndex);
  }
}
