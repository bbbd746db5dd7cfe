package io.weir.runtime.operator.source;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.operator.source.BacklogLimits.Limit;
import io.weir.runtime.plan.SourceAlignment;
import io.weir.runtime.record.Times;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Pauses a source task while it is far ahead of a backlog that its {@link SourceAlignment} names.
 *
 * <p>A task that holds the watermark below the limit never pauses, nor does the one that sets the
 * limit. If that task stops reading, its limit lapses. So no cycle of waits lasts. See
 * journal/input-alignment.md.
 */
final class BacklogAlignment {
  private static final long MIN_LEAD_MILLIS = TimeUnit.SECONDS.toMillis(30);

  /** A limit holds until two checkpoint intervals after its snapshot. */
  private static final int LEAD_INTERVAL_COUNT = 4;

  /** Shorter backlogs are normal in a live partition, whose log time can be permanently behind. */
  private static final long MIN_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Ends a pause when checkpoints, which deliver the limits, have stopped. */
  private static final long PAUSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Lookups need the versions beyond their limit only after this many further intervals. */
  private static final int LOOKUP_SLACK_INTERVAL_COUNT = 2;

  private static final long MAX_LOOKUP_SLACK_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final SourceAlignment rule;
  private final Scheduler scheduler;
  private final Runnable wakeUp;
  private final PeakProgress backlogProgress = new PeakProgress();

  private long previousBacklogTime = Times.END;
  private long previousMaxTime = Times.UNKNOWN;
  private long previousRecordCount;
  private long caughtUpNanos;
  private long progressNanos;
  private long reportedLimit = Times.END;
  private long limit = Times.END;

  /** {@code limit} without the lookups of this source's versions. */
  private long awaitedLimit = Times.END;

  private long limitNanos;
  private long lookupSlackNanos;
  private long partitionLeadMillis;
  private boolean paused;
  private boolean pausedSinceReport;

  /**
   * True once the task has read its backlog for a whole interval. It sets no limit before, since a
   * lead below its rate would pause equally fast tasks, which could then not measure their own.
   */
  private boolean hasMeasuredRate;

  BacklogAlignment(SourceAlignment rule, Scheduler scheduler, Runnable wakeUp) {
    this.rule = rule;
    this.scheduler = scheduler;
    this.wakeUp = wakeUp;
    progressNanos = scheduler.getNanoTime();
    limitNanos = progressNanos;
    caughtUpNanos = progressNanos - MIN_BACKLOG_NANOS;
  }

  /** A partition that is not being read sets no limit, even while its task reads others. */
  static boolean isProgressing(long silenceMillis) {
    return TimeUnit.MILLISECONDS.toNanos(silenceMillis) <= PROGRESS_TIMEOUT_NANOS;
  }

  /**
   * Returns the task's limit at a snapshot.
   *
   * @param backlogTime the lowest log time of the partitions with unread records, or {@link
   *     Times#END}
   * @param outputTime the lowest log time of all partitions
   * @param maxTime the highest log time of all partitions
   */
  BacklogLimits reportLimit(long backlogTime, long outputTime, long maxTime, long recordCount) {
    long nowNanos = scheduler.getNanoTime();
    if (mustPause(outputTime) || recordCount != previousRecordCount) {
      progressNanos = nowNanos;
    }
    if (backlogTime == Times.END && recordCount > 0) {
      caughtUpNanos = nowNanos;
    }
    if (!pausedSinceReport) {
      hasMeasuredRate = previousBacklogTime != Times.END && backlogTime != Times.END;
    }
    // A rate that a pause has lowered would let two equally fast tasks pause each other in turn.
    long progressMillis =
        backlogProgress.recordProgress(
            backlogTime == Times.END ? 0 : backlogTime - previousBacklogTime,
            pausedSinceReport,
            nowNanos);
    pausedSinceReport = paused;
    previousRecordCount = recordCount;
    previousBacklogTime = backlogTime;

    long maxTimeProgressMillis = previousMaxTime == Times.UNKNOWN ? 0 : maxTime - previousMaxTime;
    previousMaxTime = maxTime;

    boolean hasBacklog =
        backlogTime != Times.END
            && nowNanos - caughtUpNanos >= MIN_BACKLOG_NANOS
            && nowNanos - progressNanos <= PROGRESS_TIMEOUT_NANOS;
    // Runs of single partitions advance the backlog time in steps, which must pause no other task.
    long runTime =
        Math.max(backlogTime, Math.min(maxTime, Times.addMillis(backlogTime, partitionLeadMillis)));
    reportedLimit = hasBacklog && hasMeasuredRate ? addLead(runTime, progressMillis) : Times.END;
    if (rule.awaitedIds().isEmpty()) {
      // A source that awaits none feeds no operator in which another source could await it.
      return BacklogLimits.NONE;
    }
    long fastestTime =
        maxTime == Times.UNKNOWN ? Times.UNKNOWN : addLead(maxTime, maxTimeProgressMillis);
    return new BacklogLimits(Map.of(rule.sourceId(), new Limit(reportedLimit, fastestTime)));
  }

  /** Takes the log time by which the reader may let one partition lead the others. */
  void setPartitionLead(long leadMillis) {
    partitionLeadMillis = leadMillis;
  }

  /** Takes the merged result of the latest {@link #reportLimit} of all tasks. */
  void applyLimits(BacklogLimits limits) {
    Limit lookups =
        rule.lookupIds().stream().map(limits::getLimit).reduce(Limit.NONE, Limit::mergeWith);
    awaitedLimit = Times.END;
    for (String sourceId : rule.awaitedIds()) {
      long slowestTime = limits.getLimit(sourceId).slowestTime();
      if (!sourceId.equals(rule.sourceId()) || slowestTime != reportedLimit) {
        awaitedLimit = Math.min(awaitedLimit, slowestTime);
      }
    }
    limit = Math.min(awaitedLimit, Math.max(lookups.slowestTime(), lookups.fastestTime()));
    long nowNanos = scheduler.getNanoTime();
    lookupSlackNanos =
        Math.min(MAX_LOOKUP_SLACK_NANOS, LOOKUP_SLACK_INTERVAL_COUNT * (nowNanos - limitNanos));
    limitNanos = nowNanos;
    paused = false;
    if (limit < awaitedLimit) {
      scheduler.scheduleAction(lookupSlackNanos, wakeUp);
    }
  }

  /**
   * Returns true if a pause needs the limits of the next checkpoint now. Versions pause throughout
   * the replay of their lookups, whose checkpoints they would otherwise hasten without any gain.
   */
  boolean needsLimits(long outputTime) {
    return mustPause(outputTime)
        && (outputTime > awaitedLimit || scheduler.getNanoTime() - limitNanos >= lookupSlackNanos);
  }

  /** Returns true if a task whose partitions have reached {@code outputTime} must not read. */
  boolean mustPause(long outputTime) {
    boolean wasPaused = paused;
    paused =
        outputTime != Times.END
            && outputTime > limit
            && scheduler.getNanoTime() - limitNanos < PAUSE_TIMEOUT_NANOS;
    if (paused && !wasPaused) {
      pausedSinceReport = true;
      scheduler.scheduleAction(PAUSE_TIMEOUT_NANOS, wakeUp);
    }
    return paused;
  }

  private static long addLead(long time, long progressMillis) {
    return Times.addMillis(
        time, Math.max(MIN_LEAD_MILLIS, (long) ((double) LEAD_INTERVAL_COUNT * progressMillis)));
  }
}
