package io.weir.runtime.task;

import static java.util.Objects.requireNonNull;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.AttemptReport;
import io.weir.runtime.channel.Frames;
import io.weir.runtime.channel.Marker;
import io.weir.runtime.channel.TaskSignals;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Schedules one task and serializes access to it. It exists, and queues what arrives, before the
 * task has been restored. Thread-safe.
 */
public final class TaskActor {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskActor.class);
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long STUCK_REQUEST_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** A report with the time at which it was made, and whether the task was then backpressured. */
  private record TimedReport(
      AttemptReport.TaskReport report, long createdNanos, boolean backpressured) {}

  /** Called once, after the task's last call. */
  public interface TerminationListener {
    /** {@code failed} is true if the task threw an exception, which may have damaged its state. */
    void handleTermination(boolean failed);
  }

  private final Scheduler scheduler;
  private final TaskHost host;
  private final MarkerCounter markers;
  private final TaskSignals signals = new TaskSignals();
  private final Queue<byte[]> frames = new ConcurrentLinkedQueue<>();
  private final Queue<Consumer<Task>> actions = new ConcurrentLinkedQueue<>();
  private final Runnable slice = this::runSlice;
  private final TerminationListener terminationListener;

  /** Nonzero while a slice is scheduled or running, and until {@link #startTask}. */
  private final AtomicInteger wakeUpCount = new AtomicInteger(1);

  private volatile boolean stopRequested;
  private volatile boolean inSlice;
  private volatile long markerNanos;
  private volatile @Nullable TimedReport lastReport;
  private @Nullable Task task;

  public TaskActor(
      Scheduler scheduler,
      TaskHost host,
      MarkerCounter markers,
      TerminationListener terminationListener) {
    this.terminationListener = terminationListener;
    this.scheduler = scheduler;
    this.host = host;
    this.markers = markers;
  }

  public TaskSignals getSignals() {
    return signals;
  }

  /** Starts {@code restored}, or terminates if the restore has failed or was skipped. */
  public void startTask(@Nullable Task restored) {
    task = restored;
    if (restored == null) {
      terminate(false);
    } else {
      scheduler.executeAction(slice);
    }
  }

  /**
   * Queues {@code frame} for the slice that the next {@link #wakeUp} causes. Returns false if that
   * call can wait.
   */
  public boolean queueFrame(byte[] frame) {
    if (stopRequested) {
      return false;
    }
    frames.add(frame);
    if (Frames.getType(frame) != Frames.MARKER) {
      return !Frames.isDeferred(frame);
    }
    markerNanos = scheduler.getNanoTime();
    signals.setUrgent(true);
    return markers.countMarker(Marker.readFrom(frame));
  }

  /** Returns when the latest marker was queued, or 0. */
  public long getMarkerNanos() {
    return markerNanos;
  }

  public boolean hasQueuedFrames() {
    return !frames.isEmpty();
  }

  /** Runs {@code action} in the task, between two records. */
  public void executeAction(Consumer<Task> action) {
    if (!stopRequested) {
      actions.add(action);
      signals.setUrgent(true);
      wakeUp();
    }
  }

  public void wakeUp() {
    if (wakeUpCount.getAndIncrement() == 0) {
      scheduler.executeAction(slice);
    }
  }

  /** Stops the task after its current call. */
  public void stopTask() {
    stopRequested = true;
    signals.setUrgent(true);
    wakeUp();
  }

  public boolean isStopRequested() {
    return stopRequested;
  }

  /**
   * Returns the latest counters, extended to now, or null before the first slice. A task that is
   * stuck in a call counts as busy, and requests a checkpoint, so that the job is reported as
   * stalled.
   */
  public AttemptReport.@Nullable TaskReport getReport() {
    TimedReport last = lastReport;
    if (last == null) {
      return null;
    }
    long ageNanos = scheduler.getNanoTime() - last.createdNanos();
    if (ageNanos < 2 * REPORT_INTERVAL_NANOS) {
      return last.report();
    }
    boolean stuck = inSlice;
    Task running = task;
    if (stuck && running != null && ageNanos > STUCK_REQUEST_NANOS) {
      running.requestCheckpoint();
    }
    wakeUp();
    AttemptReport.TaskReport report = last.report();
    return new AttemptReport.TaskReport(
        report.vertexIndex(),
        report.taskIndex(),
        report.recordsIn(),
        report.busyNanos() + (stuck ? ageNanos : 0),
        report.backpressuredNanos() + (!stuck && last.backpressured() ? ageNanos : 0),
        report.elapsedNanos() + ageNanos,
        report.watermark(),
        report.sourceLag(),
        report.stateBytes(),
        report.bufferedBytes(),
        report.outputs(),
        report.partitions(),
        report.stallCause(),
        report.waitingRecord(),
        report.fullBuffer(),
        report.readableLag(),
        report.rejectCounts(),
        report.metrics(),
        report.sink() == null
            ? null
            : report.sink().addElapsedMillis(TimeUnit.NANOSECONDS.toMillis(ageNanos)));
  }

  private void runSlice() {
    Task running = requireNonNull(task);
    int observedCount = wakeUpCount.get();
    signals.setUrgent(false);
    if (stopRequested) {
      terminate(false);
      return;
    }
    boolean hasMore;
    inSlice = true;
    try {
      hasMore = runTask(running);
    } catch (OutOfMemoryError error) {
      throw error;
    } catch (Throwable failure) {
      host.reportFailure(running.describeFailure(failure));
      terminate(true);
      return;
    } finally {
      inSlice = false;
    }
    if (hasMore || !wakeUpCount.compareAndSet(observedCount, 0)) {
      wakeUpCount.set(1);
      scheduler.continueAction(slice);
    }
  }

  private boolean runTask(Task running) {
    long startNanos = scheduler.getNanoTime();
    for (byte[] frame = frames.poll(); frame != null; frame = frames.poll()) {
      running.acceptFrame(frame);
    }
    for (Consumer<Task> action = actions.poll(); action != null; action = actions.poll()) {
      action.accept(running);
    }
    boolean hasMore = running.runSlice(startNanos);
    TimedReport last = lastReport;
    if (last == null || startNanos - last.createdNanos() >= REPORT_INTERVAL_NANOS) {
      lastReport =
          new TimedReport(
              running.createReport(), scheduler.getNanoTime(), running.isBackpressured());
    }
    return hasMore;
  }

  /** Leaves {@code wakeUpCount} above zero, so that no further slice runs. */
  private void terminate(boolean failed) {
    stopRequested = true;
    frames.clear();
    actions.clear();
    try {
      if (task != null) {
        task.close();
      }
    } catch (RuntimeException | Error exception) {
      LOGGER.warn("a task failed to close", exception);
    }
    // Scheduled actions keep this actor reachable, which must not retain the job's classes.
    task = null;
    signals.setShutdownHandler(result -> result.complete(null));
    terminationListener.handleTermination(failed);
  }
}
