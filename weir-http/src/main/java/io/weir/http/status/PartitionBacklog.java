package io.weir.http.status;

import io.weir.protocol.job.AttemptReport.PartitionReport;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long the oldest unread record of a partition has waited. The log time gives that
 * age, within the bounds that the observed end offsets prove: a timestamp may be old, in the future
 * or absent. Not thread-safe.
 */
final class PartitionBacklog {
  private record LogEnd(long offset, long epochMillis) {}

  /** The source has read all records that existed at this time. */
  private @Nullable Long caughtUpMillis;

  private @Nullable LogEnd unreachedEnd;
  private boolean lagKnown;

  /** Returns the age, or null if it is unknown. {@code lag} counts the unread offsets. */
  @Nullable Long addReport(PartitionReport report, long lag, long nowMillis) {
    if (!lagKnown && report.lag() != null) {
      // Before its first fetch, a source reports lag=0 for any backlog.
      lagKnown = true;
      caughtUpMillis = null;
    }
    if (lag == 0 || report.logTime() == Long.MAX_VALUE) {
      caughtUpMillis = nowMillis;
      unreachedEnd = null;
      return 0L;
    }
    boolean first = unreachedEnd == null;
    if (unreachedEnd != null && report.nextOffset() >= unreachedEnd.offset()) {
      caughtUpMillis = unreachedEnd.epochMillis();
      unreachedEnd = null;
    }
    if (unreachedEnd == null) {
      unreachedEnd = new LogEnd(report.nextOffset() + lag, nowMillis);
    }
    // One report cannot tell a backlog from old timestamps. The log time of a log without
    // timestamps stays at or below 0.
    if (caughtUpMillis == null && (first || report.logTime() <= 0)) {
      return null;
    }
    long startMillis = Math.max(report.logTime(), caughtUpMillis == null ? 0 : caughtUpMillis);
    return nowMillis - Math.min(startMillis, unreachedEnd.epochMillis());
  }
}
