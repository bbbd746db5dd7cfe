package io.weir.runtime.checkpoint;

import io.weir.protocol.job.CheckpointLogs;
import io.weir.state.checkpoint.CheckpointLogTrimmer;
import io.weir.state.checkpoint.LogProgress;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The root's part in a checkpoint log: it schedules the consolidations, and trims the log. */
final class LogMaintenance {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogMaintenance.class);
  private static final long MAX_CONSOLIDATION_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final CheckpointContext context;
  private final LongSupplier durableId;
  private final CheckpointLogTrimmer trimmer;
  private final TrimSchedule trimSchedule;
  private final int consolidationInterval;
  private final NavigableMap<Long, Long> firstRecordIdsByCheckpoint = new TreeMap<>();
  private long consolidationId;
  private long consolidationNanos;
  private boolean consolidating;

  /** The newest checkpoint that every worker has consolidated, and the newest committed such. */
  private long storedId;

  private long collectableId;

  LogMaintenance(CheckpointContext context, LongSupplier durableId) {
    this.context = context;
    this.durableId = durableId;
    trimSchedule = new TrimSchedule(context.scheduler().getNanoTime());
    trimmer = context.storage().openLogTrimmer(context.deployment().job());
    consolidationInterval = CheckpointLogs.readConsolidationInterval(context.deployment().job());
  }

  /** Returns true if the workers must consolidate the checkpoint that starts now. */
  boolean scheduleConsolidation(long checkpointId) {
    long nowNanos = context.scheduler().getNanoTime();
    if (consolidating
        || (consolidationId != 0
            && checkpointId - consolidationId < consolidationInterval
            && nowNanos - consolidationNanos < MAX_CONSOLIDATION_AGE_NANOS)) {
      return false;
    }
    consolidationId = checkpointId;
    consolidationNanos = nowNanos;
    return true;
  }

  void handleDurable(long checkpointId, LogProgress progress, long sizeBytes) {
    trimSchedule.recordAppend(sizeBytes);
    consolidating = progress.consolidating();
    if (progress.consolidatedId() == consolidationId) {
      storedId = consolidationId;
    }
    firstRecordIdsByCheckpoint.put(checkpointId, progress.firstRecordId());
  }

  void handleCommit(long checkpointId) {
    collectableId = storedId <= checkpointId ? storedId : collectableId;
    Map<Long, Long> committed = firstRecordIdsByCheckpoint.headMap(checkpointId, true);
    long firstRecordId = committed.getOrDefault(checkpointId, 0L);
    committed.clear();
    if (trimSchedule.tryStartTrim(context.scheduler().getNanoTime())) {
      context.scheduler().executeBlocking(() -> trimLog(firstRecordId));
    }
  }

  /** Returns a committed checkpoint that is complete in the store, or 0. */
  long getCollectableId() {
    return collectableId;
  }

  void closeLog() {
    context.scheduler().executeBlocking(trimmer::closeLog);
  }

  private void trimLog(long firstRecordId) {
    try {
      trimmer.trimLog(firstRecordId, durableId);
    } catch (IOException | RuntimeException exception) {
      LOGGER.warn(
          "job={} failed to trim its checkpoint log: {}",
          context.deployment().job().name(),
          exception.toString());
    }
    context.mailbox().execute(() -> trimSchedule.finishTrim(context.scheduler().getNanoTime()));
  }
}
