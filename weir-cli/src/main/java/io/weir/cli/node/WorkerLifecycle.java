package io.weir.cli.node;

import io.weir.http.ApiClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's readiness, from its start to the drain that precedes its exit. Thread-safe. */
final class WorkerLifecycle {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerLifecycle.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final String workerId;
  private volatile BooleanSupplier hasLeaderContact = () -> false;
  private volatile BooleanSupplier hasTasks = () -> false;
  private volatile boolean stopping;
  private volatile String lastRefusal = "their next workers are not prepared";

  WorkerLifecycle(String workerId) {
    this.workerId = workerId;
  }

  void setProbes(BooleanSupplier leaderContactProbe, BooleanSupplier taskProbe) {
    hasLeaderContact = leaderContactProbe;
    hasTasks = taskProbe;
  }

  /** A worker stays ready without a leader, since a replacement would not reach one either. */
  Optional<String> findUnreadyCause() {
    if (stopping) {
      return Optional.of("worker id=" + workerId + " is stopping");
    }
    return hasLeaderContact.getAsBoolean()
        ? Optional.empty()
        : Optional.of("no leader has reached worker id=" + workerId + " yet");
  }

  /** Blocks until the worker has no tasks, no leader answers, or {@code timeout} has passed. */
  void drainWorker(ApiClient client, Duration timeout) {
    stopping = true;
    LOGGER.info("draining worker id={} for up to {} s", workerId, timeout.toSeconds());
    boolean drained =
        CompletableFuture.supplyAsync(() -> requestDrain(client), Thread::startVirtualThread)
            .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    if (drained) {
      LOGGER.info("worker id={} is drained", workerId);
    } else {
      LOGGER.warn("worker id={} stops without moving its tasks: {}", workerId, lastRefusal);
    }
  }

  private boolean requestDrain(ApiClient client) {
    while (true) {
      try {
        client.setDrained(List.of(workerId), true);
        return true;
      } catch (IllegalArgumentException | IllegalStateException | IOException exception) {
        lastRefusal = String.valueOf(exception.getMessage());
      }
      // The tasks of the only worker keep running while its replacement starts.
      if (!hasTasks.getAsBoolean()) {
        return true;
      }
      if (client.findLeaderUrl().isEmpty()) {
        return false;
      }
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
    }
  }
}
