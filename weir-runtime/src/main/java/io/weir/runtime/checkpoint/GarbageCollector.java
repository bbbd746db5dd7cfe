package io.weir.runtime.checkpoint;

import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.LogBinding;
import io.weir.protocol.job.Placement;
import io.weir.state.file.ChecksumMismatchException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the job's one collector now and then, from a committed checkpoint that is in the store. */
final class GarbageCollector {
  private static final Logger LOGGER = LoggerFactory.getLogger(GarbageCollector.class);
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A pass reads every worker's index, so passes are this much further apart for each worker. */
  private static final long PAUSE_NANOS_PER_WORKER = TimeUnit.MILLISECONDS.toNanos(10);

  private final CheckpointContext context;
  private final Runnable damageListener;
  private volatile long collectedId;
  private boolean idle = true;
  private String lastDamage = "";

  /** {@code damageListener} runs in the mailbox, once for each damaged object that a pass reads. */
  GarbageCollector(CheckpointContext context, Runnable damageListener) {
    this.damageListener = damageListener;
    this.context = context;
  }

  void handleCommit(long checkpointId) {
    if (!idle || checkpointId <= collectedId) {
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

  private void collectGarbage(long checkpointId, int objectCount) throws IOException {
    Deployment deployment = context.deployment();
    context.storage().collectGarbage(checkpointId, objectCount);
    if (collectedId == 0 && CheckpointLogs.isUsed(deployment)) {
      LogBinding.deleteEarlier(
          context.storage().getObjectStore(), deployment.job().id(), deployment.attempt());
    }
    collectedId = checkpointId;
  }
}
