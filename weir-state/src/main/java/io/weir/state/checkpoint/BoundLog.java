package io.weir.state.checkpoint;

import io.weir.api.io.Backoff;
import io.weir.api.store.ObjectStore;
import io.weir.api.transport.CheckpointLog;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.LogBinding;
import io.weir.protocol.job.StoreLayout;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's connection to a checkpoint log, and its {@link LogBinding} in the store. A binding
 * outlasts a failed append, so that appends can resume without the store. It is withdrawn only if
 * the log is unreachable or replaced, and the store has the worker's newest checkpoint.
 * Thread-safe; only {@link #tryAppend} blocks.
 */
final class BoundLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointLogWriter.class);
  private static final Backoff BACKOFF = new Backoff(100, 10_000);
  private static final long URGENT_PROBE_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private enum Health {
    AVAILABLE,
    /** An append has failed, and no probe has followed. */
    SUSPECTED,
    UNAVAILABLE
  }

  private final ObjectStore store;
  private final CheckpointLog log;
  private final Scheduler scheduler;
  private final String jobId;
  private final int objectIndex;
  private final int fragmentBytes;
  private Health health = Health.UNAVAILABLE;

  /** The binding in force, which is in the store. */
  private @Nullable LogBinding binding;

  private long lastBindingId;

  /** The argument of {@link #renewBinding}, or 0 once an append has followed it. */
  private long renewalId;

  /** True while an append, a probe or a binding uses {@code log}. */
  private boolean busy;

  private boolean closed;
  private int failureCount;
  private long lastProbeNanos;
  private long nextProbeNanos;

  /** True if the store may have a binding that names a log. Guarded by {@code busy}. */
  private boolean requiresWithdrawal;

  BoundLog(
      ObjectStore store,
      CheckpointLog log,
      Scheduler scheduler,
      String jobId,
      int objectIndex,
      int fragmentBytes) {
    this.store = store;
    this.log = log;
    this.scheduler = scheduler;
    this.jobId = jobId;
    this.objectIndex = objectIndex;
    this.fragmentBytes = fragmentBytes;
    lastProbeNanos = scheduler.getNanoTime();
    nextProbeNanos = lastProbeNanos;
  }

  synchronized @Nullable String findBindingName() {
    return binding == null ? null : binding.getObjectName();
  }

  synchronized boolean isAvailable() {
    return health == Health.AVAILABLE;
  }

  /**
   * Replaces the binding of an unavailable log, or else probes the log. Requires that no recovery
   * needs this worker's records, since the checkpoint before {@code checkpointId} is durable and
   * its object is in the store.
   */
  synchronized void renewBinding(long checkpointId) {
    renewalId = checkpointId;
    if (busy || closed || scheduler.getNanoTime() - nextProbeNanos < 0) {
      return;
    }
    if (health != Health.UNAVAILABLE) {
      startProbe();
    } else {
      startBinding();
    }
  }

  /** Probes a failed log without the backoff, for a write that the store does not take either. */
  synchronized void probeUrgently() {
    if (!busy
        && !closed
        && health != Health.AVAILABLE
        && scheduler.getNanoTime() - lastProbeNanos >= URGENT_PROBE_PAUSE_NANOS) {
      startProbe();
    }
  }

  /** Returns true once the record is durable, and false if an append fails or the log is failed. */
  boolean tryAppend(String objectName, long firstId, byte[] record, long timeoutMillis) {
    synchronized (this) {
      // A binding that began during this write is unverified.
      if (busy
          || closed
          || health != Health.AVAILABLE
          || lastBindingId >= StoreLayout.parseCheckpointId(objectName)) {
        return false;
      }
      renewalId = 0;
      busy = true;
    }
    int fragmentCount = Math.ceilDiv(record.length, fragmentBytes);
    try {
      log.appendObjects(
          IntStream.range(0, fragmentCount)
              .mapToObj(
                  index ->
                      Map.entry(
                          new FragmentName(objectName, firstId, index, fragmentCount).formatName(),
                          copyFragment(record, index)))
              .iterator(),
          timeoutMillis);
    } catch (IOException | RuntimeException exception) {
      finishWithFailure(Health.SUSPECTED, exception);
      return false;
    }
    synchronized (this) {
      failureCount = 0;
      finishUse(Health.AVAILABLE);
    }
    return true;
  }

  synchronized void closeLog() {
    closed = true;
    if (!busy) {
      scheduler.executeBlocking(log::close);
    }
  }

  private byte[] copyFragment(byte[] record, int index) {
    int start = index * fragmentBytes;
    return Arrays.copyOfRange(record, start, Math.min(record.length, start + fragmentBytes));
  }

  private void startBinding() {
    long checkpointId = renewalId;
    if (checkpointId > lastBindingId && !closed) {
      lastBindingId = checkpointId;
      binding = null;
      busy = true;
      scheduler.executeBlocking(() -> bindLog(checkpointId));
    }
  }

  private void startProbe() {
    LogBinding probed = binding;
    if (probed != null) {
      busy = true;
      lastProbeNanos = scheduler.getNanoTime();
      scheduler.executeBlocking(() -> probeLog(probed.logId()));
    }
  }

  private void probeLog(String logId) {
    try {
      log.close(); // An append that has timed out may still occupy the connection.
      if (log.fetchRange().filter(range -> range.logId().equals(logId)).isEmpty()) {
        throw new IOException(log + " no longer has logId=" + logId);
      }
      finishProbe(logId);
    } catch (IOException | RuntimeException exception) {
      finishWithFailure(Health.UNAVAILABLE, exception);
    }
  }

  private void bindLog(long checkpointId) {
    try {
      if (requiresWithdrawal) {
        new LogBinding(jobId, checkpointId, objectIndex, LogBinding.NO_LOG, 0).writeTo(store);
        requiresWithdrawal = false;
      }
      CheckpointLog.Range range = log.ensureLog();
      var next = new LogBinding(jobId, checkpointId, objectIndex, range.logId(), range.endOffset());
      requiresWithdrawal = true;
      next.writeTo(store);
      synchronized (this) {
        binding = next;
        finishProbe(range.logId());
      }
    } catch (IOException | RuntimeException exception) {
      finishWithFailure(Health.UNAVAILABLE, exception);
    }
  }

  /** Until the leader has verified a binding, only further probes notice that its log is gone. */
  private synchronized void finishProbe(String logId) {
    if (health != Health.AVAILABLE) {
      LOGGER.info("job={} appends its checkpoints to logId={}", jobId, logId);
    }
    nextProbeNanos = scheduler.getNanoTime() + TimeUnit.SECONDS.toNanos(1);
    finishUse(Health.AVAILABLE);
  }

  private synchronized void finishWithFailure(Health next, Exception cause) {
    boolean withdraws = next == Health.UNAVAILABLE && binding != null;
    long backoffMillis =
        withdraws || failureCount++ == 0 ? 0 : BACKOFF.computeDelayMillis(failureCount - 2);
    nextProbeNanos = scheduler.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(backoffMillis);
    LOGGER.warn(
        "job={} writes its checkpoints to the store until its log is available: {}",
        jobId,
        cause.toString());
    finishUse(next);
    if (withdraws) {
      startBinding();
    }
  }

  private void finishUse(Health next) {
    health = next;
    busy = false;
    if (closed) {
      scheduler.executeBlocking(log::close);
    }
  }
}
