package io.weir.coordinator.leader;

import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.concurrent.Mailbox;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the logic of one leadership period uses. Once the period has ended, its mailbox drops all
 * actions.
 */
final class LeaderContext implements Executor {
  /** A store operation. */
  interface BlockingCall<T> {
    T call() throws IOException;
  }

  /** A store operation without a result. */
  interface BlockingAction {
    void run() throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderContext.class);

  final Coordinator.Services services;
  final WorkerTable workers;
  final long term;
  final RegionPlacer placer = new RegionPlacer(this);
  final ReportedCheckpoints reported = new ReportedCheckpoints(this);

  /** Completes exceptionally when the period ends. */
  final CompletableFuture<Void> end = new CompletableFuture<>();

  private final Mailbox mailbox;

  LeaderContext(Coordinator.Services services, WorkerTable workers, Mailbox mailbox, long term) {
    this.services = services;
    this.workers = workers;
    this.mailbox = mailbox;
    this.term = term;
  }

  @Override
  public void execute(Runnable action) {
    mailbox.execute(
        () -> {
          if (!end.isDone()) {
            action.run();
          }
        });
  }

  /**
   * Ends the period. The next one starts from the log and the store, which resolves every uncertain
   * outcome.
   */
  void endPeriod(String reason) {
    if (end.completeExceptionally(new IllegalStateException(reason))) {
      LOGGER.warn("the leadership period of term={} ended: {}", term, reason);
    }
  }

  /** Continues in the mailbox after {@code step}, or ends the period if it fails. */
  <T> void continueAfter(CompletableFuture<T> step, Consumer<T> next) {
    var _ =
        step.whenComplete(
            (value, failure) ->
                execute(
                    () -> {
                      if (failure == null) {
                        next.accept(value);
                      } else {
                        endPeriod(failure.toString());
                      }
                    }));
  }

  /** Completes in the mailbox if no later period had begun at this call, and fails otherwise. */
  CompletableFuture<?> confirmPeriod() {
    return services
        .log()
        .confirmLeadership(term)
        .thenAcceptAsync(
            confirmed -> {
              if (!confirmed) {
                throw new IllegalStateException("this replica no longer leads term=" + term);
              }
            },
            this);
  }

  <T> CompletableFuture<T> callStore(BlockingCall<T> call) {
    var result = new CompletableFuture<T>();
    services
        .scheduler()
        .executeBlocking(
            () -> {
              try {
                result.complete(call.call());
              } catch (IOException | RuntimeException failure) {
                result.completeExceptionally(failure);
              }
            });
    return result;
  }

  CompletableFuture<?> runInStore(BlockingAction action) {
    return callStore(
        () -> {
          action.run();
          return action;
        });
  }

  /** Writes a job's record to the store and then to the log, without waiting for the clean-up. */
  CompletableFuture<?> saveRecords(List<RegionRecord> regions) {
    return saveRecords(
        regions, () -> services.store().putRecord(regions.toArray(RegionRecord[]::new)));
  }

  /** {@code write} returns the result of {@code JobStore.putRecord}. */
  CompletableFuture<?> saveRecords(List<RegionRecord> regions, BlockingCall<List<String>> write) {
    return callStore(write)
        .thenCompose(
            earlierVersions -> {
              var _ = runInStore(() -> services.store().deleteVersions(earlierVersions));
              return services.log().appendEntry(new LogEntry.PutRegions(regions));
            });
  }

  void sendMessage(NodeAddress worker, byte[] message) {
    services.network().getLink(worker, Network.AUTO_TRANSPORT).sendMessage(message);
  }

  List<NodeAddress> listAvailableWorkers() {
    return workers.listAvailable().stream().map(worker -> worker.address).toList();
  }
}
