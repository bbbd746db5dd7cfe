package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.function.KeyedContext;
import io.weir.api.function.WindowFunction;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Checks when the calls of a speculation happen. Each record's value is its log time. */
@Tag("simulation")
final class SpeculationPacingTest {
  private static final int WINDOW_MILLIS = 20_000;
  private static final int LATENESS_MILLIS = 5000;
  private static final int LEAD_MILLIS = 4500;
  private static final int CLOSE_MILLIS = WINDOW_MILLIS + LATENESS_MILLIS;
  private static final int DURATION_MILLIS = 30_000;
  private static final int RECORD_COUNT = 30_000;

  @TempDir Path directory;
  private EventQueue queue;
  private SimulatedCluster cluster;
  private SimulatedSource<Long> source;

  /** The times of the calls for the first window. */
  private final List<Long> callTimes = new ArrayList<>();

  /** The duration of each tenth call. */
  private int callMillis;

  @SeededTest(seedCount = 4)
  void spreadsTheCallsOfTasksWithOneSegmentOverTheLead(long seed) {
    submitJob(seed, 12);
    runUntilMillis(CLOSE_MILLIS + 1000);

    assertThat(callTimes).hasSize(countKeys());
    assertThat(callTimes.getFirst() - (CLOSE_MILLIS - LEAD_MILLIS)).isBetween(0L, 300L);
    assertThat(callTimes.getLast()).isLessThan(CLOSE_MILLIS - LEAD_MILLIS / 10);
    assertThat(findMaxCallCount(250)).isLessThan(countKeys() / 5);
  }

  @SeededTest(seedCount = 4)
  void limitsTheCallsOfAThrottledTaskToItsShare(long seed) {
    callMillis = 1;
    submitJob(seed, 1);
    runUntilMillis(WINDOW_MILLIS - 1000);
    Deployment deployment = cluster.getLastRecord().deployment();
    // Each call also wakes the task, whose simulated timers ignore the duration of a slice.
    while (queue.getMillis() < CLOSE_MILLIS - 500) {
      cluster
          .workers
          .values()
          .forEach(
              worker -> worker.throttleTasks(deployment.job().id(), deployment.attempt(), 0.1));
      runUntilMillis(queue.getMillis() + 10);
    }

    // A tenth of the time suffices for one call in each millisecond.
    assertThat(callTimes.size()).isBetween(LEAD_MILLIS / 2, LEAD_MILLIS + 500);
    runUntilMillis(DURATION_MILLIS);
    assertThat(callTimes).hasSize(countKeys());
  }

  private int countKeys() {
    return (int)
        source.listEntries().stream()
            .mapToLong(SimulatedSource.Entry::logTime)
            .filter(time -> time < WINDOW_MILLIS)
            .distinct()
            .count();
  }

  /** Returns the most calls within any interval of {@code intervalMillis}. */
  private int findMaxCallCount(int intervalMillis) {
    return LongStream.range(WINDOW_MILLIS / 10, CLOSE_MILLIS / 10)
        .mapToInt(
            index ->
                (int)
                    callTimes.stream()
                        .filter(time -> time >= 10 * index && time < 10 * index + intervalMillis)
                        .count())
        .max()
        .orElseThrow();
  }

  private void recordCall(Window window, Long count, KeyedContext<Long, String> context) {
    if (window.start() == 0) {
      callTimes.add(queue.getMillis());
      queue.addBusyMillis(callTimes.size() % 10 == 0 ? callMillis : 0);
    }
  }

  private void submitJob(long seed, int parallelism) {
    queue = new EventQueue(seed);
    cluster =
        new SimulatedCluster(
            queue,
            directory,
            (_, history, faults) -> {
              source =
                  new SimulatedSource<>(
                      queue, history, Long.class, RECORD_COUNT, DURATION_MILLIS, time -> time);
              var sink =
                  new SimulatedSink(queue, history, new ExpectedOutput(queue, "sink"), faults);
              return new CheckedJob() {
                @Override
                public void buildGraph(Graph graph, Parameters parameters) {
                  addOperators(graph, sink);
                }
              };
            });
    cluster.hasAmpleMemory = true;
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 0));
    runUntilMillis(1500);
    var spec = new JobSpec("", 0, "job", "", Map.of(), List.of(), parallelism);
    var _ = cluster.callLeader(leader -> leader.submitJob(spec));
  }

  private void addOperators(Graph graph, SimulatedSink sink) {
    Duration lateness = Duration.ofMillis(LATENESS_MILLIS);
    SourceStream<Long> times =
        graph.readFrom(
            "source0",
            source,
            EventTime.<Long>withinLogTime(time -> time, lateness, Duration.ZERO)
                .withFixedPartitions());
    times.getRejects().discard();
    times
        .keyBy(Long.class, time -> time)
        .window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
        .aggregate(Aggregation.count())
        .process(
            "windows",
            String.class,
            WindowFunction.withSpeculation(Duration.ofMillis(LEAD_MILLIS), this::recordCall))
        .writeTo("sink", sink);
  }

  private void runUntilMillis(long endMillis) {
    assertThat(queue.runUntil(100_000, () -> queue.getMillis() >= endMillis)).isTrue();
  }
}
