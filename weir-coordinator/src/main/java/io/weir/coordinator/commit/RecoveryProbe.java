package io.weir.coordinator.commit;

import io.weir.api.io.Backoff;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.JobStore;
import io.weir.protocol.control.StoreProbe;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks, before the fence of an attempt with a checkpoint log, that this leader could recover it.
 * Such an attempt commits without the store, and without the leader's access to the log, so a fence
 * could stop its output for a whole outage. All calls run in the mailbox.
 */
public final class RecoveryProbe {
  private static final long RESULT_LIFETIME_MILLIS = 50;
  private static final String PROBE_ID = "leader";
  private static final Backoff LOG_BACKOFF = new Backoff(100, 5000);

  /** How long a request halts the region for an obstacle. Workers replace a lost log sooner. */
  private static final long REQUEST_TIMEOUT_MILLIS = 1000;

  /** Long enough for another replica to take over. */
  private static final long LOG_FAILURE_LIFETIME_MILLIS = 30_000;

  private final LeadershipPeriod period;
  private final JobStore store;
  private final Deployment deployment;
  private boolean probing;
  private long resultExpiryMillis = Long.MIN_VALUE;
  private @Nullable String error;
  private int logFailureCount;
  private long nextLogProbeMillis = Long.MIN_VALUE;
  private long logFailureExpiryMillis = Long.MIN_VALUE;
  private long requestDeadlineMillis = Long.MAX_VALUE;

  public RecoveryProbe(LeadershipPeriod period, JobStore store, Deployment deployment) {
    this.period = period;
    this.store = store;
    this.deployment = deployment;
  }

  /**
   * Returns true if a probe has just succeeded. Otherwise it starts one, whose success runs {@code
   * listener}.
   *
   * @param includesLog false for a failed attempt, whose recovery reports the log's error itself
   * @param update see {@link LogRecovery#withSettingsOf}
   */
  public boolean allowsFence(boolean includesLog, @Nullable JobSpec update, Runnable listener) {
    if (!CheckpointLogs.isUsed(deployment) || period.getMillis() < resultExpiryMillis) {
      return true;
    }
    if (!probing && (!includesLog || period.getMillis() >= nextLogProbeMillis)) {
      startProbe(
          includesLog, new LogRecovery(period, store, deployment).withSettingsOf(update), listener);
    }
    return false;
  }

  /** Forgets the failures that precede a new request. */
  public void startRequest() {
    error = null;
    logFailureCount = 0;
    nextLogProbeMillis = Long.MIN_VALUE;
    requestDeadlineMillis = Long.MAX_VALUE;
  }

  /**
   * Returns why a request must stop waiting for {@link #allowsFence}, or null. The first call
   * starts the request's timeout.
   *
   * @param storeDown true if the workers cannot write to the store, which may not answer the probe
   */
  public @Nullable String findRefusal(boolean storeDown) {
    requestDeadlineMillis =
        Math.min(requestDeadlineMillis, period.getMillis() + REQUEST_TIMEOUT_MILLIS);
    if (period.getMillis() < requestDeadlineMillis) {
      return null;
    }
    return error == null && storeDown ? "no worker can write to the store" : error;
  }

  /** Returns true if a fence has recently waited for a log that this leader could not read. */
  public boolean hasLogFailure() {
    return period.getMillis() < logFailureExpiryMillis;
  }

  private void startProbe(boolean includesLog, LogRecovery recovery, Runnable listener) {
    probing = true;
    CompletableFuture<?> write =
        period.callStore(() -> StoreProbe.writeReplicaProbe(store.getObjectStore(), PROBE_ID));
    var _ =
        (includesLog ? write.thenCompose(_ -> recovery.checkLog()) : write)
            .whenCompleteAsync(
                (_, failure) -> {
                  probing = false;
                  if (failure == null) {
                    error = null;
                    resultExpiryMillis = period.getMillis() + RESULT_LIFETIME_MILLIS;
                    listener.run();
                  } else if (write.isCompletedExceptionally()) {
                    error = "the leader cannot write to the store: " + write.exceptionNow();
                  } else {
                    recordLogFailure(recovery.describeCause(failure));
                  }
                },
                period);
  }

  private void recordLogFailure(String cause) {
    error = "the leader cannot read its checkpoint log: " + cause;
    nextLogProbeMillis = period.getMillis() + LOG_BACKOFF.computeDelayMillis(logFailureCount++);
    logFailureExpiryMillis = period.getMillis() + LOG_FAILURE_LIFETIME_MILLIS;
  }
}
