package io.weir.coordinator.handover;

import io.weir.api.store.ObjectStore;
import io.weir.coordinator.state.JobStore;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.control.StoreProbe;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Finds out whether this replica can write to the store. All calls run in the mailbox. */
final class StoreCheck {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int MAX_LISTENER_COUNT = 16;
  private static final long NONE = Long.MAX_VALUE;

  private final Scheduler scheduler;
  private final JobStore store;
  private final String replicaId;
  private final Executor mailbox;

  /** The listeners of the probe in progress, of which there is one unless it is empty. */
  private final List<Runnable> listeners = new ArrayList<>();

  /**
   * When the first probe after the last successful one started. The probing thread sets it, so that
   * a backlog of the mailbox does not count against the store.
   */
  private volatile long unconfirmedSinceNanos = NONE;

  StoreCheck(Scheduler scheduler, JobStore store, String replicaId, Executor mailbox) {
    this.scheduler = scheduler;
    this.store = store;
    this.replicaId = replicaId;
    this.mailbox = mailbox;
  }

  /** Returns false once probes have failed or been pending for the timeout. */
  boolean reachesStore() {
    return unconfirmedSinceNanos > scheduler.getNanoTime() - TIMEOUT_NANOS;
  }

  /** Runs {@code listener} after a successful write, which concurrent calls share. */
  void probeStore(Runnable listener) {
    if (listeners.size() < MAX_LISTENER_COUNT) {
      listeners.add(listener);
    }
    if (listeners.size() == 1) {
      unconfirmedSinceNanos = Math.min(unconfirmedSinceNanos, scheduler.getNanoTime());
      scheduler.executeBlocking(this::writeProbe);
    }
  }

  /** Forgets the failures so far. */
  void clearFailures() {
    unconfirmedSinceNanos = NONE;
  }

  private void writeProbe() {
    try {
      ObjectStore objects = store.getObjectStore();
      // Only a listing verifies the identity of a store on a server.
      var _ = objects.listObjects(StoreProbe.writeReplicaProbe(objects, replicaId), "");
      clearFailures();
      mailbox.execute(() -> List.copyOf(listeners).forEach(Runnable::run));
    } catch (IOException | UncheckedIOException _) {
      // The missing call of the listeners is the result.
    } finally {
      mailbox.execute(listeners::clear);
    }
  }
}
