package io.weir.coordinator.commit;

import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.JobStore;
import io.weir.protocol.job.Deployment;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Writes the pin that keeps the collector from deleting the objects of a checkpoint. */
public final class PinWriter {
  private final LeadershipPeriod period;
  private final JobStore store;

  public PinWriter(LeadershipPeriod period, JobStore store) {
    this.period = period;
    this.store = store;
  }

  /** Completes once the store has {@code checkpoint} and its pin. */
  public CompletableFuture<?> writePin(
      Deployment deployment, Deployment.Base checkpoint, long pinId) {
    String regionId = deployment.job().id();
    return new LogRecovery(period, store, deployment)
        .storeCheckpoint(checkpoint)
        .thenCompose(_ -> period.runInStore(() -> store.putPin(regionId, checkpoint, pinId)))
        .thenCompose(_ -> confirmPin(regionId, pinId));
  }

  /**
   * A later leader does not withhold commit notices, so a collector may have missed a pin that was
   * stored after this period. That leader's deletion of earlier pins may have missed it too.
   */
  private CompletableFuture<?> confirmPin(String regionId, long pinId) {
    return period
        .confirmLeadership()
        .thenCompose(
            confirmed ->
                period.runInStore(
                    () -> {
                      if (!confirmed || period.hasEnded()) {
                        store.deletePin(regionId, pinId);
                        throw new IOException(
                            "this replica no longer leads term=" + period.getTerm());
                      }
                    }));
  }
}
