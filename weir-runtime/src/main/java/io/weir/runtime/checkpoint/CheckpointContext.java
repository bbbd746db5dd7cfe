package io.weir.runtime.checkpoint;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.CoordinatorClient;
import io.weir.protocol.job.Deployment;
import io.weir.state.checkpoint.JobStorage;
import java.util.concurrent.Executor;

/**
 * What the checkpoint protocol of one attempt uses on one worker.
 *
 * @param mailbox serializes all calls into the protocol, and drops them once the attempt has
 *     stopped
 */
public record CheckpointContext(
    Deployment deployment,
    int workerIndex,
    Scheduler scheduler,
    Executor mailbox,
    JobStorage storage,
    CoordinatorClient coordinator,
    long bufferMemoryBytes) {
  /** Runs {@code action} in the mailbox after {@code delayNanos}. */
  void scheduleAction(long delayNanos, Runnable action) {
    scheduler.scheduleAction(delayNanos, () -> mailbox.execute(action));
  }
}
