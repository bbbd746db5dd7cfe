package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.Windows;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.coordinator.job.JobView;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Checks that rare checkpoints delay no output. Each record's value is its log time. */
@Tag("simulation")
final class PacingSimulationTest {
  private static final int WINDOW_MILLIS = 20_000;

  @TempDir Path directory;
  private EventQueue queue;
  private SimulatedCluster cluster;
  private CommitHistory commits;
  private SimulatedSource<Long> source;
  private ExpectedOutput expected;

  @SeededTest(seedCount = 6)
  void publishesEachCloseAtOnceAndCheckpointsRarelyBetween(long seed) {
    submitJob(
        seed,
        8000,
        times ->
            (seed % 2 == 0 ? times : shuffleRecords(times))
                .keyBy(Long.class, time -> time % 8)
                .window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
                .aggregate(Aggregation.count())
                .process(
                    "windows",
                    Long.class,
                    (window, _, context) -> context.emit(window.end() + context.getKey())));
    for (long end = WINDOW_MILLIS; end <= 3 * WINDOW_MILLIS; end += WINDOW_MILLIS) {
      runUntilMillis(end - 15_000);
      long firstId = commits.getCommittedId();
      runUntilMillis(end - 2000);
      assertThat(commits.getCommittedId() - firstId).isLessThanOrEqualTo(1);
      assertThat(readView().stallCause()).isNull();

      for (long key = 0; key < 8; key++) {
        expected.addLine(end + key + "/", Long.toString(end + key), 0);
      }
      waitUntil(expected::isComplete);
      assertThat(queue.getMillis() - end).isLessThan(1000);
    }
  }

  @SeededTest(seedCount = 4)
  void startsNoCheckpointsForTheBacklogOfAThrottle(long seed) {
    submitJob(
        seed,
        48_000,
        times ->
            times.filter(
                _ -> {
                  queue.addBusyMillis(1);
                  return false;
                }));
    source.enableLagReports();
    runUntilMillis(5000);
    runThrottledUntilMillis(15_000);
    long firstId = commits.getCommittedId();
    runThrottledUntilMillis(45_000);
    assertThat(commits.getCommittedId() - firstId).isBetween(1L, 3L);
    assertThat(countAcknowledgedRecords()).isLessThan(20_000);

    runUntilMillis(82_000);
    assertThat(countAcknowledgedRecords()).isEqualTo(source.listEntries().size());
  }

  @SeededTest(seedCount = 3)
  void firesTimersOnProgressAlone(long seed) {
    var delaysMillis = new ArrayList<Long>();
    var function =
        new ProcessFunction<Long, Long, Long>() {
          @Override
          public void processRecord(Long time, ProcessContext<Long, Long> context) {
            context.registerTimer(30_000 + 7000 * context.getKey());
          }

          @Override
          public void handleTimer(long timestamp, ProcessContext<Long, Long> context) {
            delaysMillis.add(queue.getMillis() - timestamp);
          }
        };
    submitJob(
        seed,
        8000,
        times ->
            shuffleRecords(times.filter(time -> time < 2000))
                .keyBy(Long.class, time -> time % 4)
                .process("timers", Long.class, function));
    runUntilMillis(20_000);
    long firstId = commits.getCommittedId();
    runUntilMillis(60_000);

    assertThat(delaysMillis).hasSize(4).allMatch(delayMillis -> delayMillis < 800);
    assertThat(commits.getCommittedId() - firstId).isBetween(1L, 2L);
  }

  @SeededTest(seedCount = 3)
  void acknowledgesInputWithoutOutputSoonAfterItStops(long seed) {
    submitJob(seed, 16, times -> times.filter(_ -> false));
    List<SimulatedSource.Entry<Long>> entries = source.listEntries();
    for (long nowMillis = 5000; nowMillis < 70_000; nowMillis += 500) {
      runUntilMillis(nowMillis);
      var appeared = entries.stream().filter(entry -> entry.logTime() < queue.getMillis()).toList();
      if (appeared.stream().allMatch(entry -> entry.logTime() < queue.getMillis() - 2000)) {
        assertThat(appeared)
            .allMatch(entry -> source.listAcknowledgedEntries(entry.partition()).contains(entry));
      }
    }
  }

  @SeededTest(seedCount = 3)
  void isStalledOnlyWhileARequestedCheckpointFails(long seed) {
    submitJob(
        seed,
        8000,
        times ->
            times
                .filter(time -> time > 50_000)
                .keyBy(Long.class, time -> time)
                .process("drop", Long.class, (_, _) -> {}));
    for (long nowMillis = 5000; nowMillis <= 50_000; nowMillis += 1000) {
      runUntilMillis(nowMillis);
      assertThat(readView().commitAgeMillis()).isLessThan(2500);
    }
    cluster.store.startErrors(20_000, 1);
    runUntilMillis(55_000);
    assertThat(readView().stallCause()).contains("no checkpoint has committed");
  }

  private static DataStream<Long> shuffleRecords(DataStream<Long> times) {
    return times
        .keyBy(Long.class, time -> time)
        .process("shuffle", Long.class, (time, context) -> context.emit(time));
  }

  private void submitJob(long seed, int recordCount, UnaryOperator<DataStream<Long>> operators) {
    queue = new EventQueue(seed);
    expected = new ExpectedOutput(queue, "sink");
    cluster =
        new SimulatedCluster(
            queue,
            directory,
            (_, history, faults) -> {
              commits = history;
              source =
                  new SimulatedSource<>(
                      queue, history, Long.class, recordCount, 80_000, time -> time);
              var sink = new SimulatedSink(queue, history, expected, faults);
              return new CheckedJob() {
                @Override
                public void buildGraph(Graph graph, Parameters parameters) {
                  EventTime<Long> eventTime =
                      EventTime.withinLogTime(time -> time, Duration.ZERO, Duration.ZERO);
                  operators
                      .apply(graph.readFrom("source0", source, eventTime))
                      .map(String.class, value -> value + "/")
                      .writeTo("sink", sink);
                }
              };
            });
    runUntilMillis(600);
    var spec = new JobSpec("", 0, "job", "", Map.of("weir.relay-min-workers", "2"), List.of(), 4);
    var _ = cluster.callLeader(leader -> leader.submitJob(spec));
    waitUntil(() -> cluster.getLastRecord() != null);
  }

  private void runThrottledUntilMillis(long endMillis) {
    Deployment deployment = cluster.getLastRecord().deployment();
    while (queue.getMillis() < endMillis) {
      cluster
          .workers
          .values()
          .forEach(
              worker -> worker.throttleTasks(deployment.job().id(), deployment.attempt(), 0.005));
      runUntilMillis(queue.getMillis() + 500);
    }
  }

  private long countAcknowledgedRecords() {
    return IntStream.range(0, source.fetchPartitionCount())
        .mapToLong(partition -> source.listAcknowledgedEntries(partition).size())
        .sum();
  }

  private JobView readView() {
    var view = new CompletableFuture<JobView>();
    var _ =
        cluster.callLeader(
            leader -> {
              view.complete(leader.getJob("job"));
              return view;
            });
    waitUntil(view::isDone);
    return view.join();
  }

  private void runUntilMillis(long endMillis) {
    waitUntil(() -> queue.getMillis() >= endMillis);
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(queue.runUntil(100_000, condition)).as(cluster::describeProgress).isTrue();
  }
}
