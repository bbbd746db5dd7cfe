package io.weir.testing.job;

import io.weir.api.Job;
import io.weir.api.connector.StartPosition;
import io.weir.api.graph.MetricValue;
import io.weir.api.graph.Operation;
import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Savepoint;
import io.weir.runtime.record.TypedValue;
import io.weir.state.checkpoint.CheckpointReferences;
import io.weir.store.MemoryStore;
import io.weir.testing.TemporaryDirectories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs a job on the calling thread, in virtual time, with the production operators, codecs, state
 * and checkpoints. Its sources and sinks are replaced by lists, addressed by their ids, so it needs
 * no broker or database. Not thread-safe.
 */
public final class JobTestDriver implements AutoCloseable {
  private final Set<String> asyncMapIds = new HashSet<>();
  private final ManualScheduler scheduler = new ManualScheduler();
  private final ObjectStore store;
  private final Map<String, InputLog> inputs = new TreeMap<>();
  private final Map<String, OutputLog> outputs = new TreeMap<>();
  private final Map<String, Integer> partitionCounts;
  private final SavedOutputs savedOutputs;
  private final Path directory;
  private EmbeddedWorker worker;
  private Job currentJob;
  private boolean finished;

  /** Starts {@code job} with one partition for each source. */
  public JobTestDriver(Job job, Map<String, String> parameters) {
    this(job, parameters, Map.of());
  }

  /**
   * Starts {@code job}, or throws an IllegalArgumentException if a cluster would refuse its graph.
   *
   * @param partitionCounts by source id, for the sources with more than one partition
   */
  public JobTestDriver(
      Job job, Map<String, String> parameters, Map<String, Integer> partitionCounts) {
    this(job, parameters, partitionCounts, new MemoryStore(() -> {}));
  }

  /**
   * Keeps the checkpoints in {@code store}. If that is a savepoint, it starts from it and changes
   * it.
   */
  public JobTestDriver(
      Job job,
      Map<String, String> parameters,
      Map<String, Integer> partitionCounts,
      ObjectStore store) {
    this(job, parameters, partitionCounts, store, null, Map.of());
  }

  /**
   * Starts from a savepoint of an earlier release, as {@code --previous-jar} does.
   *
   * @param previousJob the job that wrote the savepoint in {@code store}. Releases 0.1.0 and 0.2.0
   *     did not describe its graph.
   */
  public JobTestDriver(
      Job job,
      Map<String, String> parameters,
      Map<String, Integer> partitionCounts,
      ObjectStore store,
      @Nullable Job previousJob,
      Map<String, String> previousParameters) {
    this.store = store;
    currentJob = job;
    this.partitionCounts = partitionCounts;
    try {
      savedOutputs = SavedOutputs.readFrom(store);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    directory = TemporaryDirectories.createDirectory("weir-test-");
    try {
      worker =
          new EmbeddedWorker(
              isolateJob(job),
              parameters,
              previousJob == null ? null : isolateJob(previousJob),
              scheduler,
              store,
              directory,
              0);
      worker.startJob(previousParameters);
    } catch (IOException exception) {
      TemporaryDirectories.deleteDirectory(directory);
      throw new UncheckedIOException(exception);
    } catch (RuntimeException exception) {
      TemporaryDirectories.deleteDirectory(directory);
      throw exception;
    }
  }

  /** Appends {@code values} to partition 0 of a source, without advancing its log's timestamps. */
  public void pipeInput(String sourceId, Object... values) {
    for (Object value : values) {
      pipeInputAt(sourceId, 0, 0, value);
    }
  }

  /** Appends {@code value} to a partition, with the log's own timestamp {@code logTime}. */
  public void pipeInputAt(String sourceId, int partition, long logTime, Object value) {
    getById(inputs, sourceId).appendEntry(partition, logTime, null, value);
  }

  /** Appends a tombstone to a partition. The source's key decoder receives {@code key}. */
  public void pipeTombstone(String sourceId, int partition, long logTime, byte[] key) {
    getById(inputs, sourceId).appendEntry(partition, logTime, key, null);
  }

  /**
   * Appends a heartbeat to each partition of a source. It advances the watermark, by any amount,
   * unless the source uses {@code EventTime.withBoundedDisorder}, whose time comes only from the
   * records.
   */
  public void advanceLogTime(String sourceId, long logTime) {
    InputLog input = getById(inputs, sourceId);
    for (int partition = 0; partition < input.partitionCount; partition++) {
      input.appendEntry(partition, logTime, null, null);
    }
  }

  /**
   * Processes all input, advances the wall clock, and applies the idle timeouts and wall-clock
   * timers that are then due. The clock starts at epoch millisecond 0. While a call of a {@code
   * mapAsync} awaits a retry, the clock advances in steps of at most 500 ms.
   */
  public void advanceClock(Duration duration) {
    runUntilIdle();
    Duration remaining = duration;
    while (remaining.isPositive() && asyncMapIds.stream().anyMatch(worker::hasBufferedRecords)) {
      remaining = remaining.minus(worker.runClockRound(remaining));
    }
    scheduler.advanceClock(remaining);
    runUntilIdle();
  }

  /** Ends all sources, which closes every window and fires every event-time timer. */
  public void finishInput() {
    finished = true;
    inputs.values().forEach(InputLog::finishLog);
  }

  /**
   * Processes all input, and returns what a sink has published since the last call.
   *
   * @throws JobFailedException if a function has thrown
   */
  public <T> List<T> readOutput(String sinkId, Class<T> type) {
    OutputLog output = getById(outputs, sinkId);
    runUntilIdle();
    return output.takeValues(type);
  }

  /** Processes all input, and returns a counter's total since the start, update or rewind. */
  public long readCounter(String name) {
    return readMetric(name, true).sumCounts();
  }

  /**
   * Like {@link #readCounter}, with a histogram's count for each upper bound, and a last one for
   * the greater values. Each value counts in one bucket.
   */
  public List<Long> readHistogram(String name) {
    return readMetric(name, false).counts();
  }

  /**
   * Continues with {@code job} from a checkpoint on a new worker, as {@code weir job update} does.
   * With an unchanged job, this shows whether it keeps anything outside its declared state.
   *
   * @throws IllegalArgumentException if {@code job} cannot restore the state; the old job continues
   */
  public void updateJob(Job job, Map<String, String> parameters) {
    if (finished) {
      throw new IllegalStateException("finishInput has been called");
    }
    runUntilIdle();
    try {
      var successor =
          new EmbeddedWorker(
              isolateJob(job),
              parameters,
              isolateJob(currentJob),
              scheduler,
              store,
              directory,
              worker.getAttempt());
      successor.replaceWorker(worker, job.equals(currentJob));
      worker = successor;
      currentJob = job;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Processes all input, and then reads it again from {@code position}, as {@code weir job rewind}
   * does. {@code parameters} replace the job's, and name the dropped state in {@code
   * weir.allow-dropped-state}.
   *
   * @throws IllegalArgumentException if a cluster would refuse the rewind; the job continues
   */
  public void rewindJob(StartPosition position, Map<String, String> parameters) {
    if (finished) {
      throw new IllegalStateException("finishInput has been called");
    }
    runUntilIdle();
    try {
      var successor =
          new EmbeddedWorker(
              isolateJob(currentJob),
              parameters,
              null,
              scheduler,
              store,
              directory,
              worker.getAttempt());
      successor.rewindWorker(worker, position);
      worker = successor;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Processes all input, stops the job, and writes a savepoint into the empty {@code target}. A
   * driver on that store continues at the savepoint's offsets, so the test must pipe the earlier
   * input again.
   *
   * @throws IllegalArgumentException if a keyed sink holds back a record whose class has no codec
   */
  public void stopWithSavepoint(ObjectStore target) throws IOException {
    runUntilIdle();
    Deployment.Base base = worker.stopAtCheckpoint();
    var valuesBySinkId = new TreeMap<String, List<TypedValue>>();
    outputs.forEach((id, output) -> valuesBySinkId.put(id, output.encodeUnpublishedValues()));
    new SavedOutputs(savedOutputs.ordersAllSinks(), valuesBySinkId).writeTo(target);
    for (String name :
        new CheckpointReferences(store, Savepoint.JOB_ID, base.checkpointId(), 1)
            .listRequiredNames()) {
      target.putObject(name, ObjectContent.wrapBytes(store.readObject(name)));
    }
    new Savepoint(
            "test", 1, 0, true, base.checkpointId(), base.plan(), base.placement().workerIndexes())
        .withDescription(base.plan(), worker.getSpec())
        .writeTo(target);
  }

  @Override
  public void close() {
    worker.stopJob();
    TemporaryDirectories.deleteDirectory(directory);
  }

  private MetricValue readMetric(String name, boolean counter) {
    runUntilIdle();
    var values = new TreeMap<>(worker.sumMetrics());
    values.values().removeIf(value -> value.isCounter() != counter);
    MetricValue value = values.get(name);
    if (value == null) {
      throw new IllegalArgumentException(
          "name=%s is not one of the %s %s"
              .formatted(name, counter ? "counters" : "histograms", values.keySet()));
    }
    return value;
  }

  private Job isolateJob(Job job) {
    return (graph, jobParameters) -> {
      graph.setOperationInterceptor(
          (id, operation) -> replaceConnector(id, operation, job.getClass().getClassLoader()));
      job.buildGraph(graph, jobParameters);
      graph.setCheckpointInterval(Duration.ofMillis(50));
    };
  }

  private Operation replaceConnector(String id, Operation operation, ClassLoader loader) {
    return switch (operation) {
      case Operation.Read<?> read -> replaceSource(id, read);
      case Operation.Write<?> write ->
          new Operation.Write<>(
              outputs.computeIfAbsent(id, _ -> restoreOutput(id, loader)).createSink(write.sink()));
      case Operation.MapAsync<?, ?> map -> {
        asyncMapIds.add(id);
        yield BlockingCalls.wrapOperation(map);
      }
      default -> operation;
    };
  }

  private OutputLog restoreOutput(String id, ClassLoader loader) {
    var output = new OutputLog(savedOutputs.ordersAllSinks());
    output.restoreValues(savedOutputs.valuesBySinkId().getOrDefault(id, List.of()), loader);
    return output;
  }

  private <T> Operation replaceSource(String id, Operation.Read<T> read) {
    InputLog input =
        inputs.computeIfAbsent(id, _ -> new InputLog(partitionCounts.getOrDefault(id, 1)));
    return new Operation.Read<>(input.replaceSource(read.source()), read.eventTime());
  }

  /** Runs until three consecutive rounds end with the same counters. */
  private void runUntilIdle() {
    var history = new ArrayList<List<?>>();
    worker.runUntil(
        () -> {
          List<?> counters =
              List.of(
                  worker.listCounters(),
                  outputs.values().stream().map(OutputLog::getPublishedSequence).toList());
          history.removeIf(earlier -> !earlier.equals(counters));
          history.add(counters);
          return history.size() == 3;
        });
  }

  private static <T> T getById(Map<String, T> logs, String id) {
    T log = logs.get(id);
    if (log == null) {
      throw new IllegalArgumentException("id=" + id + " is not one of " + logs.keySet());
    }
    return log;
  }
}
