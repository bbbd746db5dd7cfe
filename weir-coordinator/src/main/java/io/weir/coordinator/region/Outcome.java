package io.weir.coordinator.region;

import io.weir.protocol.job.Deployment;
import org.jspecify.annotations.Nullable;

/** A region whose attempt is fenced, and that waits to continue from {@code base}. */
public record Outcome(
    RegionSupervisor region,
    Successor successor,
    Deployment.@Nullable Base base,
    boolean rebalance) {
  public Outcome withBase(Deployment.@Nullable Base replacement) {
    return new Outcome(region, successor, replacement, rebalance);
  }

  /** Tells the region's request that the next record is in effect. */
  public void notifySaved() {
    successor.listener().run();
  }
}
