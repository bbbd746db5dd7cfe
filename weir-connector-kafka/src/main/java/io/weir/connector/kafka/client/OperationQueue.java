package io.weir.connector.kafka.client;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Executes operations on one topic in rounds, on a thread that starts with the first. Operations
 * that arrive during a round share the next one's requests. Thread-safe.
 */
public final class OperationQueue<I, R> {
  private static final long IDLE_WAIT_MILLIS = 60_000;

  public record Operation<I, R>(I input, CompletableFuture<R> result) {}

  public interface RoundExecutor<I, R> {
    /**
     * Completes some of {@code operations}, which are in submission order. The others are repeated.
     */
    void executeRound(BrokerClient client, TopicLayout layout, List<Operation<I, R>> operations)
        throws IOException;
  }

  private final String topic;
  private final RoundExecutor<I, R> executor;
  private final ClientThread thread;
  private final Queue<Operation<I, R>> operations = new ConcurrentLinkedQueue<>();
  private volatile @Nullable RuntimeException failure;

  public OperationQueue(
      ClientSettings settings, String action, String topic, RoundExecutor<I, R> executor) {
    this.topic = topic;
    this.executor = executor;
    this.thread =
        new ClientThread(
            settings, "kafka-" + action + "-" + topic, this::executeRounds, this::failOperations);
  }

  public CompletableFuture<R> submitOperation(I input) {
    var operation = new Operation<I, R>(input, new CompletableFuture<>());
    operations.add(operation);
    RuntimeException permanent = failure;
    if (permanent == null) {
      thread.wakeUp();
    } else {
      failOperations(permanent);
    }
    return operation.result();
  }

  /** Returns the last error while operations wait that no round has completed since, or "". */
  public String getStallCause() {
    return operations.stream().allMatch(operation -> operation.result().isDone())
        ? ""
        : thread.getStallCause();
  }

  /** Returns the number of transient errors so far. */
  public long getFailureCount() {
    return thread.getFailureCount();
  }

  public void close() {
    thread.requestStop();
    failOperations(new IllegalStateException("the log of topic=" + topic + " is closed"));
  }

  private void executeRounds(BrokerClient client) throws IOException {
    TopicLayout layout = client.fetchLayout(topic);
    while (!thread.isStopped()) {
      operations.removeIf(operation -> operation.result().isDone());
      if (operations.isEmpty()) {
        thread.setStallCause("");
        client.pollResponses(IDLE_WAIT_MILLIS);
      } else {
        executor.executeRound(client, layout, List.copyOf(operations));
        thread.setStallCause("");
      }
    }
  }

  private void failOperations(RuntimeException exception) {
    failure = exception;
    for (var operation = operations.poll(); operation != null; operation = operations.poll()) {
      operation.result().completeExceptionally(exception);
    }
  }
}
