package io.weir.runtime.pacing;

import io.weir.runtime.record.Times;
import java.util.concurrent.TimeUnit;

/**
 * Decides when one task's outgoing edge needs a checkpoint, and when it sends its partial batches
 * and its progress without a marker.
 */
public final class EdgeRule {
  private static final long MIN_FLUSH_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long FLUSH_NANOS_PER_CHANNEL = TimeUnit.MICROSECONDS.toNanos(500);

  /** Limits all producers of an edge together, if its consumers only report their time. */
  private static final long REPORT_NANOS_PER_CHANNEL = TimeUnit.MICROSECONDS.toNanos(100);

  /** Before the end of its input, a sink only reports its time. */
  private static final long MIN_SINK_FLUSH_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long MIN_FINAL_FLUSH_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Regular markers are less than this many minimum intervals apart, and replace all flushes. */
  private static final int INTERVALS_PER_FLUSH = 2;

  private static final long MAX_MARKER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1400);

  /**
   * The log times before a close at which checkpoints start. Each has the delta that accumulated
   * during the lead of the previous one, so each is shorter.
   */
  private static final long[] CLOSE_LEADS_MILLIS = {6000, 1500, 300};

  /** A lead applies only if the task has sent this many records for each of its milliseconds. */
  private static final long MIN_RECORDS_PER_LEAD_MILLI = 10;

  private static final long MIN_LARGE_DELTA_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Limits the flushes that start a speculation, of which a replay would have many. */
  private static final long MIN_LEAD_FLUSH_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** What consumes the edge. */
  public enum Consumer {
    SINK,
    /** Tumbling or sliding windows, which need the time only at a close. */
    ALIGNED_WINDOWS,
    /** Such windows, if only sinks follow them. */
    FINAL_WINDOWS,
    /** An operator whose records wait for this edge, such as a join for its versions. */
    WAITING_OPERATOR,
    OTHER_OPERATOR
  }

  private final EdgeDemand demand;
  private final Consumer consumer;
  private final long flushIntervalNanos;
  private long recordCount;
  private long time = Times.UNKNOWN;
  private long lastCloseTime = Times.UNKNOWN;
  private long nextCloseTime;
  private long markerRecordCount;
  private long markerTime = Times.UNKNOWN;
  private long markerNanos;
  private long flushedRecordCount;
  private long flushedTime = Times.UNKNOWN;
  private long unflushedCloseTime;
  private long flushNanos;

  /** The first close that no marker or flush has carried, with or without credit. */
  private long unsentCloseTime;

  /** When a marker or a flush last carried a new close. It limits the flushes of a replay. */
  private long closeSendNanos;

  /** The time at which the consumers' next speculation starts. */
  private long unflushedLeadTime;

  private long nextLeadFlushNanos;
  private long markerTimeoutNanos;

  public EdgeRule(
      EdgeDemand demand,
      Consumer consumer,
      int producerCount,
      int channelCount,
      long minIntervalNanos,
      long nowNanos) {

    this.demand = demand;
    this.consumer = consumer;
    long channelNanos = channelCount * FLUSH_NANOS_PER_CHANNEL;
    long reportNanos = REPORT_NANOS_PER_CHANNEL * producerCount * channelCount;
    flushIntervalNanos =
        switch (consumer) {
          case SINK -> Math.max(MIN_SINK_FLUSH_NANOS + channelNanos, reportNanos);
          case FINAL_WINDOWS -> Math.max(MIN_FINAL_FLUSH_NANOS + channelNanos, reportNanos);
          case ALIGNED_WINDOWS -> Math.max(MIN_FLUSH_NANOS + channelNanos, reportNanos);
          case WAITING_OPERATOR, OTHER_OPERATOR -> MIN_FLUSH_NANOS + channelNanos;
        };
    nextCloseTime = demand.findCloseAfter(time);
    unflushedCloseTime = nextCloseTime;
    unsentCloseTime = nextCloseTime;
    closeSendNanos = nowNanos;
    unflushedLeadTime = demand.findLeadAfter(time);
    nextLeadFlushNanos = nowNanos + MIN_LEAD_FLUSH_NANOS;
    recordMarker(minIntervalNanos, nowNanos);
  }

  /** Takes the number of records written so far, and the producer's output time. */
  public void recordProgress(long newRecordCount, long newTime) {
    recordCount = newRecordCount;
    time = newTime;
    if (time >= nextCloseTime) {
      lastCloseTime = nextCloseTime;
      nextCloseTime = demand.findCloseAfter(time);
    }
  }

  /** A marker overtakes progress without credit, so one flush follows the last marker. */
  public void recordMarker(long minIntervalNanos, long nowNanos) {
    markerTimeoutNanos = Math.min(MAX_MARKER_TIMEOUT_NANOS, INTERVALS_PER_FLUSH * minIntervalNanos);
    markerRecordCount = recordCount;
    markerTime = time;
    markerNanos = nowNanos;
    recordSend(nowNanos);
  }

  /** {@code complete} is false if a channel lacked the credit. */
  public void recordFlush(boolean complete, long nowNanos) {
    recordSend(nowNanos);
    if (hasUnflushedLead()) {
      unflushedLeadTime = complete ? demand.findLeadAfter(time) : unflushedLeadTime;
      nextLeadFlushNanos = nowNanos + (complete ? MIN_LEAD_FLUSH_NANOS : markerTimeoutNanos);
    }
    if (complete) {
      flushedRecordCount = recordCount;
      flushedTime = time;
      unflushedCloseTime = nextCloseTime;
    }
  }

  public long countRecordsSinceMarker() {
    return recordCount - markerRecordCount;
  }

  /** Returns the distance from the producer's time to the next that closes a window. */
  public long getMillisUntilClose() {
    return nextCloseTime == Times.END ? Long.MAX_VALUE : nextCloseTime - time;
  }

  /** Returns the distance from the producer's time to the nearer of the last close and the next. */
  public long getCloseDistanceMillis() {
    long untilMillis = getMillisUntilClose();
    return lastCloseTime > Times.subtractMillis(time, untilMillis)
        ? time - lastCloseTime
        : untilMillis;
  }

  public NextClose getNextClose() {
    return time == Times.UNKNOWN
        ? NextClose.NONE
        : new NextClose(nextCloseTime, getMillisUntilClose());
  }

  /** Returns true if a channel may lack the time of a close. */
  public boolean hasUnflushedClose() {
    return time >= unflushedCloseTime;
  }

  /** Returns true if a record since the last marker needs the next. */
  public boolean awaitsMarker() {
    return demand.needsMarker() && recordCount != markerRecordCount;
  }

  /** Returns true if the changes since the last marker would otherwise delay a close's output. */
  public boolean needsCheckpointBeforeClose(long nowNanos) {
    if (nowNanos - markerNanos < MIN_LARGE_DELTA_NANOS) {
      return false;
    }
    for (long leadMillis : CLOSE_LEADS_MILLIS) {
      long leadTime = Times.subtractMillis(nextCloseTime, leadMillis);
      // A task whose time is slightly ahead may have requested the last marker for this lead.
      if (countRecordsSinceMarker() >= MIN_RECORDS_PER_LEAD_MILLI * leadMillis
          && leadTime <= time
          && markerTime < Times.subtractMillis(leadTime, leadMillis)) {
        return true;
      }
    }
    return false;
  }

  /** Returns true if no output waits for a flush at this time. */
  public boolean canDeferFlush() {
    return onlyReportsTime() && time < unflushedCloseTime && !hasUnflushedLead();
  }

  /** Returns the time until the next flush, or {@link RequestRule#NEVER}. */
  public long getFlushDelayNanos(long nowNanos) {
    if (recordCount == flushedRecordCount && time <= flushedTime) {
      return RequestRule.NEVER;
    }
    long delayNanos = flushNanos + flushIntervalNanos - nowNanos;
    if (onlyReportsTime()) {
      // The tasks of a worker flush at the same multiples of the interval, in one wake-up.
      delayNanos -= Math.floorMod(flushNanos, flushIntervalNanos);
    }
    if (consumer != Consumer.WAITING_OPERATOR) {
      if (awaitsMarker()) {
        return RequestRule.NEVER;
      }
      delayNanos = Math.max(delayNanos, markerNanos + markerTimeoutNanos - nowNanos);
    }
    if (time >= unflushedCloseTime) {
      long previousNanos = time >= unsentCloseTime ? closeSendNanos : flushNanos;
      delayNanos = Math.min(delayNanos, previousNanos + markerTimeoutNanos - nowNanos);
    }
    if (hasUnflushedLead()) {
      delayNanos = Math.min(delayNanos, nextLeadFlushNanos - nowNanos);
    }
    return Math.max(0, delayNanos);
  }

  /** The periodic flushes of a wide edge are seconds apart, which would shorten the lead. */
  private boolean hasUnflushedLead() {
    return time >= unflushedLeadTime && time != Times.END;
  }

  private void recordSend(long nowNanos) {
    flushNanos = nowNanos;
    if (time >= unsentCloseTime) {
      unsentCloseTime = nextCloseTime;
      closeSendNanos = nowNanos;
    }
  }

  private boolean onlyReportsTime() {
    return consumer == Consumer.SINK || consumer == Consumer.FINAL_WINDOWS;
  }
}
