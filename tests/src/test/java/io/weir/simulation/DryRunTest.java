package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.protocol.job.AttemptId;
import io.weir.protocol.job.JobSpec;
import io.weir.runtime.worker.JobScope;
import io.weir.simulation.ScriptedLog.Item;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby calls a function before its attempt only if the regions share all functions. */
@Tag("simulation")
final class DryRunTest {
  @TempDir Path directory;
  private final EventQueue queue = new EventQueue(1);
  private final ScriptedLog log = new ScriptedLog(queue);
  private final ExpectedOutput alerts = new ExpectedOutput(queue, "alerts");
  private final ExpectedOutput others = new ExpectedOutput(queue, "others");
  private int dryCallCount;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void runsOnlySharedFunctionsAndPublishesEachRecordOnce(boolean shared) {
    runJob(shared, 1);

    assertThat(dryCallCount > 0).isEqualTo(shared);
  }

  /** Each simulated thread has its own start time, and its actions take no time. */
  @Test
  void startsItsTasksOnAtMostTwoThreads() {
    int taskCount = 8;
    var startNanos = new ArrayList<Long>();
    log.readerListener =
        context -> {
          if (context.attempt() == 0) {
            startNanos.add(queue.getNanos());
          }
        };

    runJob(true, taskCount);

    assertThat(startNanos).hasSizeGreaterThan(taskCount);
    assertThat(Set.copyOf(startNanos.subList(startNanos.size() - taskCount, startNanos.size())))
        .hasSizeLessThanOrEqualTo(2);
  }

  private void runJob(boolean shared, int parallelism) {
    IntStream.range(0, parallelism).forEach(_ -> log.addPartition());
    var cluster =
        new SimulatedCluster(
            queue,
            directory,
            (_, commits, faults) ->
                createJob(
                    shared,
                    new SimulatedSink(queue, commits, alerts, faults),
                    new SimulatedSink(queue, commits, others, faults)));
    IntStream.range(0, 6).forEach(_ -> cluster.addWorker());
    queue.runUntil(600, () -> false);
    var spec = new JobSpec("", 0, "job", "", Map.of(), List.of(), parallelism);
    var _ = cluster.callLeader(leader -> leader.submitJob(spec));

    for (int index = 0; index < 100; index++) {
      Item item = log.appendItem(0);
      List.of(alerts, others).forEach(output -> output.addLine(formatLine(item), "0", item.id()));
      queue.runUntil(60, () -> false);
    }

    assertThat(queue.runUntil(10_000, () -> alerts.isComplete() && others.isComplete())).isTrue();
  }

  private CheckedJob createJob(boolean shared, SimulatedSink alertSink, SimulatedSink otherSink) {
    return new CheckedJob() {
      @Override
      public void buildGraph(Graph graph, Parameters parameters) {
        throw new UnsupportedOperationException("each region has its own sinks");
      }

      @Override
      Job selectRegion(JobSpec spec) {
        return (graph, _) -> {
          DataStream<String> lines =
              graph
                  .readFrom("input", log, EventTime.<Item>ofLogTime())
                  .map(String.class, item -> countCall(formatLine(item)));
          (shared ? lines : lines.map(String.class, line -> countCall(line)))
              .writeTo("alerts", alertSink.selectRegion(spec));
          lines.writeTo("others", otherSink.selectRegion(spec));
          graph.addRegion("small", "alerts");
        };
      }
    };
  }

  private String countCall(String line) {
    AttemptId attempt = JobScope.findCurrentAttempt();
    dryCallCount += attempt != null && attempt.attempt() == 0 ? 1 : 0;
    return line;
  }

  private static String formatLine(Item item) {
    return "0/" + item.id();
  }
}
