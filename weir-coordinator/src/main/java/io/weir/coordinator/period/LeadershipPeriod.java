package io.weir.coordinator.period;

import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.ReplicatedLog;
import io.weir.protocol.concurrent.Mailbox;
import io.weir.protocol.concurrent.Scheduler;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time in which this replica leads one term without an uncertain write. Once the period has
 * ended, its mailbox drops all actions.
 */
public final class LeadershipPeriod implements Executor {
  /** A store operation. */
  public interface BlockingCall<T> {
    T call() throws IOException;
  }

  /** A store operation without a result. */
  public interface BlockingAction {
    void run() throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipPeriod.class);

  private final Scheduler scheduler;
  private final ReplicatedLog log;
  private final Mailbox mailbox;
  private final long term;
  private final AtomicInteger pendingAppendCount = new AtomicInteger();

  /** Completes exceptionally when the period ends. */
  private final CompletableFuture<Void> end = new CompletableFuture<>();

  public LeadershipPeriod(Scheduler scheduler, ReplicatedLog log, Mailbox mailbox, long term) {
    this.scheduler = scheduler;
    this.log = log;
    this.mailbox = mailbox;
    this.term = term;
  }

  public long getTerm() {
    return term;
  }

  public boolean hasEnded() {
    return end.isDone();
  }

  public long getNanoTime() {
    return scheduler.getNanoTime();
  }

  /** Returns the time of the replica's monotonic clock. */
  public long getMillis() {
    return TimeUnit.NANOSECONDS.toMillis(getNanoTime());
  }

  public long getEpochMillis() {
    return scheduler.getEpochMillis();
  }

  /** Runs {@code action} in the mailbox after {@code delayNanos}. */
  public void scheduleAction(long delayNanos, Runnable action) {
    scheduler.scheduleAction(delayNanos, () -> execute(action));
  }

  /** Returns a future with the outcome of {@code result}, which fails if the period ends first. */
  public <T> CompletableFuture<T> failAtEnd(CompletableFuture<T> result) {
    return CompletableFuture.anyOf(result, end).thenApply(_ -> result.join());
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
  public void endPeriod(String reason) {
    if (end.completeExceptionally(new IllegalStateException(reason))) {
      LOGGER.warn("the leadership period of term={} ended: {}", term, reason);
    }
  }

  /** Continues in the mailbox after {@code step}, or ends the period if it fails. */
  public <T> void continueAfter(CompletableFuture<T> step, Consumer<T> next) {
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
  public CompletableFuture<?> confirmPeriod() {
    return confirmLeadership()
        .thenAcceptAsync(
            confirmed -> {
              if (!confirmed) {
                throw new IllegalStateException("this replica no longer leads term=" + term);
              }
            },
            this);
  }

  public <T> CompletableFuture<T> callStore(BlockingCall<T> call) {
    var result = new CompletableFuture<T>();
    scheduler.executeBlocking(
        () -> {
          try {
            result.complete(call.call());
          } catch (IOException | RuntimeException failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }

  public CompletableFuture<?> runInStore(BlockingAction action) {
    return callStore(
        () -> {
          action.run();
          return action;
        });
  }

  /** The result is true if a majority confirms that this replica still leads the term. */
  public CompletableFuture<Boolean> confirmLeadership() {
    return log.confirmLeadership(term);
  }

  /** See {@link ReplicatedLog#confirmCommits}. */
  public CompletableFuture<Boolean> confirmCommits(List<LogEntry.Commit> commits) {
    return log.confirmCommits(term, commits);
  }

  public CompletableFuture<?> appendEntry(LogEntry entry) {
    pendingAppendCount.incrementAndGet();
    CompletableFuture<?> result = log.appendEntry(entry);
    var _ = result.whenComplete((_, _) -> pendingAppendCount.decrementAndGet());
    return result;
  }

  /** Returns true if the replicated state may still lack an entry of this period. */
  public boolean hasPendingAppend() {
    return pendingAppendCount.get() > 0;
  }
}
