package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.OutputTag;
import io.weir.api.Windows;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.file.FileSource;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Retention;
import io.weir.protocol.net.TransportScope;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.Planner;
import io.weir.runtime.plan.StoredPlans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Plans updates that change the paths to a sink from each kind of operator that retains records.
 */
final class OperatorBypassTest {
  record Row(String key) {}

  private static final class TimerFunction implements ProcessFunction<String, Row, Row> {
    @Override
    public void processRecord(Row row, ProcessContext<String, Row> context) {}

    @Override
    public void handleTimer(long timestamp, ProcessContext<String, Row> context) {}
  }

  private static final FileFormat<Row> FORMAT = FileFormat.ofCsv(Row.class);
  private static final OutputTag<Row> TAG = new OutputTag<>("side output", Row.class);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"temporal", "window", "interval", "timer", "sorter", "reorder"})
  void refusesAMoveInPlansOfAllReleases(String kind) throws IOException {
    for (String branch : List.of("input", "output")) {
      boolean missesRecords = branch.equals("output");
      for (JobPlan previous : listDescribedPlans(kind, branch)) {
        assertRefusal(
            previous, kind, missesRecords ? "input" : "output", missesRecords ? "miss" : "repeat");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"temporal", "broadcast", "window", "interval", "timer", "sorter", "reorder"})
  void acceptsAnUnchangedGraphInPlansOfAllReleases(String kind) throws IOException {
    for (String branches :
        List.of("input", "output", "side", "side filtered", "input output side")) {
      for (JobPlan previous : listDescribedPlans(kind, branches)) {
        var _ = createPlan(previous, kind, branches);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "output,input,miss",
    "output,input side,miss",
    "input side,output,repeat",
    "filtered output,filtered,miss",
    "filtered output side,input side,miss",
    "input,filtered output,repeat"
  })
  void refusesToMovePartOfAUnion(String oldBranches, String newBranches, String effect)
      throws IOException {
    for (String kind : List.of("temporal", "broadcast", "window")) {
      assertRefusal(createPlan(null, kind, oldBranches), kind, newBranches, effect);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "reduce,output,input",
    "reduce,input,output",
    "temporal,output,side",
    "temporal,input output,filtered output",
    "temporal,input output side,input output",
    "window,input,input output"
  })
  void acceptsAnUpdateThatBypassesNoRecord(String kind, String oldBranches, String newBranches)
      throws IOException {
    var _ = createPlan(createPlan(null, kind, oldBranches), kind, newBranches);
  }

  @ParameterizedTest
  @CsvSource({"broadcast,input", "broadcast,output", "temporal,input", "temporal,output"})
  void acceptsAnInsertedOperatorInPlansOfAllReleases(String kind, String branch)
      throws IOException {
    for (JobPlan previous : listDescribedPlans(kind, branch)) {
      var _ = createPlan(previous, kind, "reduced-" + branch);
    }
  }

  @Test
  void findsEqualEarlierPlansOnBothSidesOfABroadcastJoin() throws IOException {
    List<JobPlan> before = listPlanFormats(createPlan(null, "broadcast", "input"));
    List<JobPlan> behind = listPlanFormats(createPlan(null, "broadcast", "output"));
    assertThat(before.getFirst()).isNotEqualTo(behind.getFirst());
    assertThat(before.subList(1, 3)).isEqualTo(behind.subList(1, 3));
  }

  private void assertRefusal(JobPlan previous, String kind, String branches, String effect) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createPlan(previous, kind, branches))
        .withMessageMatching(
            ".*operator copy.* " + effect + " the records that wait in \\w+ tested,.*");
  }

  /** Returns {@code plan} as this release, 0.2.0 and 0.1.0 store it. */
  private static List<JobPlan> listPlanFormats(JobPlan plan) {
    JobPlan withoutEntries =
        plan.withVertices(plan.vertices().stream().map(Retention::removeEntries).toList());
    return List.of(plan, withoutEntries, withoutEntries.withOperators(List.of()));
  }

  private List<JobPlan> listDescribedPlans(String kind, String branches) throws IOException {
    PhysicalGraph graph = createGraph(kind, branches);
    return listPlanFormats(createPlan(null, kind, branches)).stream()
        .map(plan -> StoredPlans.describePlan(plan, graph))
        .toList();
  }

  private JobPlan createPlan(@Nullable JobPlan previous, String kind, String branches)
      throws IOException {
    var spec = new JobSpec("job-1", 1, "job", "", Map.of(), List.of(), 2);
    return new Planner(createGraph(kind, branches), spec, previous)
        .createPlan(2, (_, _) -> TransportScope.CLUSTER);
  }

  private PhysicalGraph createGraph(String kind, String branches) throws IOException {
    var source =
        FileSource.followFiles(Files.writeString(directory.resolve("a.csv"), "key\n"), FORMAT);
    Job job =
        (graph, _) -> {
          DataStream<Row> rows =
              graph.readFrom("rows", source, EventTime.withBoundedDisorder(_ -> 0, Duration.ZERO));
          DataStream<Row> others =
              graph.readFrom(
                  "others", source, EventTime.withBoundedDisorder(_ -> 0, Duration.ZERO));
          DataStream<Row> input = kind.equals("reorder") ? joinRows("join", rows, others) : rows;
          DataStream<Row> output = addOperator(kind, input, others);
          (kind.equals("sorter") ? joinRows("join", others, output) : output)
              .writeTo("results", createSink("results"));
          Arrays.stream(branches.split(" "))
              .map(
                  branch ->
                      switch (branch) {
                        case "input" -> input;
                        case "filtered" -> input.filter(_ -> true);
                        case "reduced-input" -> keyRows(input).reduce("last", (_, next) -> next);
                        case "reduced-output" -> keyRows(output).reduce("last", (_, next) -> next);
                        case "side" -> output.getSideOutput(TAG);
                        default -> output;
                      })
              .reduce(DataStream::union)
              .orElseThrow()
              .writeTo("copy", createSink("copy"));
        };
    return new PhysicalGraph(job, Map.of());
  }

  private static DataStream<Row> addOperator(
      String kind, DataStream<Row> input, DataStream<Row> others) {
    KeyedStream<String, Row> keyed = keyRows(input);
    Duration hour = Duration.ofHours(1);
    return switch (kind) {
      case "temporal" -> joinRows("tested", input, others);
      case "broadcast" ->
          keyed.joinBroadcast("tested", keyRows(others), Row.class, (_, _, _) -> {});
      case "window" ->
          keyed.window(Windows.tumbling(hour)).process("tested", Row.class, (_, _, _) -> {});
      case "interval" ->
          keyed.joinInterval(
              "tested", keyRows(others), Duration.ZERO, hour, Row.class, (_, _, _) -> {});
      case "timer" -> keyed.process("tested", Row.class, new TimerFunction());
      default -> keyed.inSourceOrder().reduce("tested", (_, next) -> next);
    };
  }

  private static DataStream<Row> joinRows(
      String id, DataStream<Row> rows, DataStream<Row> versions) {
    return keyRows(rows).joinTemporal(id, keyRows(versions), Row.class, (_, _, _) -> {});
  }

  private static KeyedStream<String, Row> keyRows(DataStream<Row> rows) {
    return rows.keyBy(String.class, Row::key);
  }

  private FileSink<Row> createSink(String name) {
    return FileSink.of(directory.resolve(name), FORMAT).withUnorderedShards(1);
  }
}
