package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.OutputTag;
import io.weir.api.SourceStream;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.file.FileSource;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.net.TransportScope;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.Planner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plans updates that change the paths from a temporal join to a consumer. */
final class JoinBypassTest {
  record Row(String key) {}

  private static final FileFormat<Row> FORMAT = FileFormat.ofCsv(Row.class);
  private static final OutputTag<Row> UNMATCHED = new OutputTag<>("unmatched", Row.class);

  @TempDir Path directory;

  @Test
  void refusesToMoveASinkToARegionWithoutTheJoin() throws IOException {
    JobPlan previous = createPlan(null);
    var _ = createPlan(previous, "region");
    assertRefusal(previous, "region", "bypass");
  }

  @Test
  void refusesToMoveASinkThatKeepsASideOutput() throws IOException {
    JobPlan previous = createPlan(createPlan(null), "side-output");
    var _ = createPlan(previous);
    assertRefusal(previous, "side-output", "bypass");
  }

  @Test
  void refusesToMoveAKeyedOperatorThatKeepsASideOutput() throws IOException {
    assertRefusal(createPlan(null, "keyed", "side-output"), "keyed", "side-output", "bypass");
  }

  @Test
  void addsASideOutputToTheSinkOfRejects() throws IOException {
    JobPlan previous = createPlan(null, "rejects");
    assertThatCode(() -> createPlan(previous, "rejects", "side-output")).doesNotThrowAnyException();
  }

  @Test
  void refusesToMoveAPartOfASinksInput() throws IOException {
    JobPlan partial = createPlan(null, "filter", "union");

    assertRefusal(createPlan(null), "filter", "union");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createPlan(partial))
        .withMessageContaining("repeat the records that wait in join");
    var _ = createPlan(partial, "filter");
    var _ = createPlan(partial, "union");
    var _ = createPlan(createPlan(null), "union");
  }

  private void assertRefusal(JobPlan previous, String... options) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createPlan(previous, options))
        .withMessageContaining("miss the records that wait in join");
  }

  private JobPlan createPlan(@Nullable JobPlan previous, String... optionNames) throws IOException {
    List<String> options = List.of(optionNames);

    var source =
        FileSource.followFiles(Files.writeString(directory.resolve("a.csv"), "key\n"), FORMAT);
    EventTime<Row> eventTime = EventTime.withBoundedDisorder(_ -> 0L, Duration.ZERO);
    Job job =
        (graph, _) -> {
          SourceStream<Row> rows = graph.readFrom("rows", source, eventTime);
          var versions =
              graph.readFrom("versions", source, eventTime).keyBy(String.class, Row::key);
          DataStream<Row> joined =
              rows.keyBy(String.class, Row::key)
                  .joinTemporal("join", versions, Row.class, (row, _, output) -> output.emit(row));
          joined.writeTo("joined", createSink("joined"));
          DataStream<Row> input = options.contains("bypass") ? rows : joined;
          if (options.contains("rejects")) {
            input = rows.getRejects().map(Row.class, _ -> new Row(""));
          }
          if (options.contains("filter")) {
            input = input.filter(row -> !row.key().isEmpty());
          }
          if (options.contains("union")) {
            input = input.union(rows.filter(row -> row.key().isEmpty()));
          }
          if (options.contains("side-output")) {
            input = input.union(joined.getSideOutput(UNMATCHED));
          }
          if (options.contains("keyed")) {
            input = input.keyBy(String.class, Row::key).reduce("last", (_, next) -> next);
          }
          input.writeTo("copy", createSink("copy"));
          if (options.contains("region")) {
            graph.addRegion("urgent", "copy");
          }
        };
    var graph = new PhysicalGraph(job, Map.of(), options.contains("region") ? "urgent" : "main");
    var spec = new JobSpec("job-1", 1, "job", "", Map.of(), List.of(), 2);
    return new Planner(graph, spec, previous).createPlan(2, (_, _) -> TransportScope.CLUSTER);
  }

  private FileSink<Row> createSink(String name) {
    return FileSink.of(directory.resolve(name), FORMAT).withUnorderedShards(1);
  }
}
