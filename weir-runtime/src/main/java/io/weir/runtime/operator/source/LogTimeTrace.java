package io.weir.runtime.operator.source;

import io.weir.runtime.operator.OperatorContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs when a source task passes each multiple of {@link #SAMPLE_PERIOD_MILLIS} of log time, and
 * the snapshot that follows. An event is {@code NAME/VALUE@EPOCH_MILLIS}. {@code
 * benchmarks/deployment/alert-path} reads them.
 */
final class LogTimeTrace {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogTimeTrace.class);

  /** A prime, so that the samples have all phases of heartbeats and checkpoints. */
  private static final long SAMPLE_PERIOD_MILLIS = 53;

  private static final int MIN_LINE_LENGTH = 1024;
  private static final int JOIN_INDEX = -1;

  private final OperatorContext context;
  private final boolean feedsVersions;

  /** By partition or {@link #JOIN_INDEX}, the number of periods in the last logged time. */
  private final Map<Integer, Long> periodCounts = new HashMap<>();

  private final StringBuilder events = new StringBuilder();
  private boolean awaitsSnapshot;

  private LogTimeTrace(OperatorContext context, boolean feedsVersions) {
    this.context = context;
    this.feedsVersions = feedsVersions;
  }

  /** Returns null unless the task belongs to a declared region and debug logging is enabled. */
  static @Nullable LogTimeTrace createIfEnabled(OperatorContext context, boolean feedsVersions) {
    return LOGGER.isDebugEnabled() && context.deployment().job().region().isDeclared()
        ? new LogTimeTrace(context, feedsVersions)
        : null;
  }

  /** A version releases only the records before its log time. */
  void recordPartitions(List<SourcePartition> partitions) {
    for (SourcePartition partition : partitions) {
      recordTime(partition.index, Math.max(0, partition.logTime) - (feedsVersions ? 1 : 0));
    }
  }

  /** Takes the log time below which the task's join releases records. */
  void recordRelease(long releasedTime) {
    recordTime(JOIN_INDEX, Math.max(0, releasedTime) - 1);
  }

  void recordSnapshot(long checkpointId) {
    if (awaitsSnapshot) {
      awaitsSnapshot = false;
      addEvent("snapshot", checkpointId);
    }
  }

  private void recordTime(int index, long logTime) {
    long periodCount = logTime / SAMPLE_PERIOD_MILLIS;
    if (periodCount > periodCounts.getOrDefault(index, 0L)) {
      periodCounts.put(index, periodCount);
      awaitsSnapshot = true;
      addEvent(index == JOIN_INDEX ? "join" : Integer.toString(index), logTime);
    }
  }

  private void addEvent(String name, long value) {
    events.append(name).append('/').append(value);
    events.append('@').append(context.scheduler().getEpochMillis()).append(' ');
    if (events.length() >= MIN_LINE_LENGTH) {
      LOGGER.debug(
          "source={} task={} has passed {}",
          context.vertex().id(),
          context.getTaskIndex(),
          events.toString());
      events.setLength(0);
    }
  }
}
