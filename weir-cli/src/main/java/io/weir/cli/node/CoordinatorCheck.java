package io.weir.cli.node;

import io.weir.coordinator.membership.Membership;
import io.weir.store.VerifiedStore;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Chooses a coordinator's periodic store requests. No process can take its replica id while it
 * answers challenges in time, so the full check is urgent only after a gap.
 */
final class CoordinatorCheck implements ClusterStore.StoreCheck {
  private static final long FULL_CHECK_NANOS = TimeUnit.SECONDS.toNanos(9);
  private static final long MAX_GAP_NANOS = 2 * Membership.RENEWAL_INTERVAL.toNanos();

  private final LongSupplier nanoClock;
  private final ClusterStore.StoreCheck challengeCheck;
  private final ClusterStore.StoreCheck fullCheck;
  private long lastCheckNanos;
  private long nextFullCheckNanos;

  CoordinatorCheck(
      LongSupplier nanoClock,
      ClusterStore.StoreCheck challengeCheck,
      ClusterStore.StoreCheck fullCheck) {
    this.nanoClock = nanoClock;
    this.challengeCheck = challengeCheck;
    this.fullCheck = fullCheck;
    lastCheckNanos = nanoClock.getAsLong();
    nextFullCheckNanos = lastCheckNanos;
  }

  @Override
  public void checkStore(VerifiedStore store) throws IOException {
    long startNanos = nanoClock.getAsLong();
    if (startNanos - lastCheckNanos >= MAX_GAP_NANOS || startNanos - nextFullCheckNanos >= 0) {
      fullCheck.checkStore(store);
      nextFullCheckNanos = startNanos + FULL_CHECK_NANOS;
    } else {
      challengeCheck.checkStore(store);
    }
    lastCheckNanos = startNanos;
  }
}
