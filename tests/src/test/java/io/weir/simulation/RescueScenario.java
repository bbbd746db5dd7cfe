package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.state.ValueSpec;
import io.weir.coordinator.job.JobView;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A running job with two sinks, in which a test can make one sink or the operator fail. */
final class RescueScenario {
  /** Removes the sink {@code unreliable} from the graph. */
  static final String SINGLE_SINK_PARAMETER = "single-sink";

  private static final int DURATION_MILLIS = 30_000;
  private static final ValueSpec<byte[]> PAYLOAD = new ValueSpec<>("payload", byte[].class);

  record Item(long id) {
    String formatLine() {
      return id % 8 + "/" + id;
    }
  }

  final EventQueue queue;
  final SimulatedCluster cluster;
  final ExpectedOutput healthyOutput;
  final ExpectedOutput unreliableOutput;
  boolean sinkAvailable = true;
  boolean operatorThrows;

  /** The size of the incompressible state value that each record writes, if positive. */
  int stateValueBytes;

  private SimulatedSource<Item> source;

  RescueScenario(long seed, Path directory) {
    queue = new EventQueue(seed);
    healthyOutput = new ExpectedOutput(queue, "healthy");
    unreliableOutput = new ExpectedOutput(queue, "unreliable");
    cluster = new SimulatedCluster(queue, directory, (_, commits, _) -> new TwoSinkJob(commits));
    queue.runUntil(600, () -> false);
    callLeader(leader -> leader.submitJob(createSpec(3)));
    waitUntil(() -> !listAcknowledgedLines().isEmpty());
    advanceClock(queue.random.nextInt(1000));
  }

  static JobSpec createSpec(int parallelism) {
    return new JobSpec("", 0, "job", "", Map.of(), List.of(), parallelism);
  }

  /** Returns once committed output waits for the sink. */
  void startSinkOutage() {
    sinkAvailable = false;
    advanceClock(2000);
    assertThat(countUnpublishedLines(unreliableOutput)).isPositive();
  }

  /** Gives the jobs that are planned later another destination, which has no progress. */
  void setDestination(String destination) {
    var job = (TwoSinkJob) cluster.job;
    job.healthySink.destination = destination;
    job.unreliableSink.destination = destination;
    job.progressResets.forEach(Runnable::run);
  }

  /** Returns once the job has failed twice. */
  void startFailing() {
    operatorThrows = true;
    waitUntil(() -> getView().record().errors().size() > 1);
  }

  /** Returns the operation's result, or throws its refusal. */
  @SuppressWarnings("unchecked")
  <T> T callLeader(Function<Leader, CompletableFuture<T>> operation) {
    CompletableFuture<?> result = cluster.callLeader(operation);
    assertThat(queue.runUntil(600_000, result::isDone)).as(cluster::describeProgress).isTrue();
    return ((Optional<T>) result.join()).orElseThrow();
  }

  JobView getView() {
    return callLeader(leader -> CompletableFuture.completedFuture(leader.getJob("job")));
  }

  /** Counts the acknowledged records that {@code output} lacks. */
  long countUnpublishedLines(ExpectedOutput output) {
    return listAcknowledgedLines().stream().filter(line -> !output.isPublished(line)).count();
  }

  /** Returns the age of the oldest record that the healthy sink lacks. */
  long measureHealthyDelayMillis() {
    return source.listEntries().stream()
        .filter(entry -> !healthyOutput.isPublished(entry.value().formatLine()))
        .mapToLong(entry -> queue.getMillis() - entry.logTime())
        .reduce(0, Math::max);
  }

  void finishJob() {
    waitUntil(() -> cluster.getLastRecord().state() == RegionRecord.State.FINISHED);
    cluster.job.checkCompleteness();
  }

  void advanceClock(int durationMillis) {
    queue.runUntil(durationMillis, () -> false);
  }

  void waitUntil(BooleanSupplier condition) {
    long deadlineMillis = queue.getMillis() + 300_000;
    while (!condition.getAsBoolean()) {
      assertThat(queue.getMillis()).as(cluster::describeProgress).isLessThan(deadlineMillis);
      advanceClock(100);
    }
  }

  private List<String> listAcknowledgedLines() {
    return IntStream.range(0, source.fetchPartitionCount())
        .mapToObj(source::listAcknowledgedEntries)
        .flatMap(List::stream)
        .map(entry -> entry.value().formatLine())
        .toList();
  }

  private final class TwoSinkJob extends CheckedJob {
    private final SimulatedSink healthySink;
    private final SimulatedSink unreliableSink;
    private final List<Runnable> progressResets;

    TwoSinkJob(CommitHistory commits) {
      var nextId = new AtomicLong();
      source =
          new SimulatedSource<>(
              queue,
              commits,
              Item.class,
              1000,
              DURATION_MILLIS,
              _ -> new Item(nextId.getAndIncrement()));
      outputs.addAll(List.of(healthyOutput, unreliableOutput));
      for (SimulatedSource.Entry<Item> entry : source.listEntries()) {
        String sequenceKey = entry.partition() + "/" + entry.value().id() % 8;
        outputs.forEach(
            output -> output.addLine(entry.value().formatLine(), sequenceKey, entry.offset()));
      }
      healthySink = new SimulatedSink(queue, commits, healthyOutput, () -> {});
      unreliableSink =
          new SimulatedSink(
              queue,
              commits,
              unreliableOutput,
              () -> {
                if (!sinkAvailable) {
                  throw new IOException("injected outage");
                }
              });
      progressResets = List.of(healthySink.createBackup(), unreliableSink.createBackup());
    }

    @Override
    public void buildGraph(Graph graph, Parameters parameters) {
      DataStream<String> lines =
          graph
              .readFrom("source0", source)
              .keyBy(Long.class, item -> item.id() % 8)
              .process(
                  "format",
                  String.class,
                  (item, context) -> {
                    if (operatorThrows) {
                      throw new IllegalStateException("injected defect");
                    }
                    if (stateValueBytes > 0) {
                      var payload = new byte[stateValueBytes];
                      new Random(item.id()).nextBytes(payload);
                      context.getState(PAYLOAD).set(payload);
                    }
                    context.emit(item.formatLine());
                  },
                  PAYLOAD);
      lines.writeTo("healthy", healthySink);
      if (!parameters.asMap().containsKey(SINGLE_SINK_PARAMETER)) {
        lines.writeTo("unreliable", unreliableSink);
      }
    }
  }
}
