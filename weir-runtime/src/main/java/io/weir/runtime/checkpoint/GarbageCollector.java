package io.weir.runtime.checkpoint;

import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.Placement;
import io.weir.state.checkpoint.CheckpointLogTrimmer;
import io.weir.state.file.ChecksumMismatchException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the job's one collector now and then, from the latest committed checkpoint. */
final class GarbageCollector {
  private static final Logger LOGGER = LoggerFactory.getLogger(GarbageCollector.class);
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A pass reads every worker's index, so passes are this much further apart for each worker. */
  private static final long PAUSE_NANOS_PER_WORKER = TimeUnit.MILLISECONDS.toNanos(10);

  private final CheckpointContext context;
  private final LongSupplier durableId;
  private final Runnable damageListener;
  private final @Nullable CheckpointLogTrimmer logTrimmer;
  private long collectedId;
  private boolean idle = true;
  private String lastDamage = "";

  /** {@code damageListener} runs in the mailbox, once for each damaged object that a pass reads. */
  GarbageCollector(CheckpointContext context, LongSupplier durableId, Runnable damageListener) {
    this.damageListener = damageListener;
    this.context = context;
    this.durableId = durableId;
    logTrimmer =
        CheckpointLogs.isUsed(context.deployment())
            ? context.storage().openLogTrimmer(context.deployment().job())
            : null;
  }

  void closeLog() {
    if (logTrimmer != null) {
      context.scheduler().executeBlocking(logTrimmer::closeLog);
    }
  }

  void handleCommit(long checkpointId) {
    if (!idle) {
      return;
    }
    idle = false;
    Placement placement = context.deployment().placement();
    int workerCount = placement.workers().size();
    context
        .scheduler()
        .executeBlocking(
            () -> {
              try {
                collectGarbage(checkpointId, placement.countObjects());
              } catch (IOException | RuntimeException exception) {
                LOGGER.warn(
                    "job={} failed to collect garbage at checkpoint={}: {}",
                    context.deployment().job().name(),
                    checkpointId,
                    exception.toString());
                context.mailbox().execute(() -> reportDamage(exception));
              }
              context.scheduleAction(
                  MIN_PAUSE_NANOS + workerCount * PAUSE_NANOS_PER_WORKER, () -> idle = true);
            });
  }

  private void reportDamage(Exception failure) {
    if ((failure instanceof ChecksumMismatchException
            || failure instanceof EOFException
            || failure instanceof NoSuchFileException)
        && !failure.toString().equals(lastDamage)) {
      lastDamage = failure.toString();
      LOGGER.warn("job={} writes its manifests again", context.deployment().job().name());
      damageListener.run();
    }
  }

  private void collectGarbage(long committedId, int objectCount) throws IOException {
    if (logTrimmer == null) {
      context.storage().collectGarbage(committedId, objectCount);
      return;
    }
    long storedId = CheckpointLogs.getMinStoredId(context.deployment(), committedId);
    if (storedId > collectedId) {
      context.storage().collectGarbage(storedId, objectCount);
      collectedId = storedId;
      logTrimmer.trimLog(storedId, durableId);
    }
  }
}
