package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.api.Job;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The task count of a source that feeds a broadcast join's versions. */
final class BroadcastSourcePlanTest {
  private static final int FILE_COUNT = 20;
  private static final FileFormat<Item> FORMAT = FileFormat.ofCsv(Item.class);

  record Item(long key) {}

  @TempDir private Path directory;

  @BeforeEach
  void writeFiles() throws IOException {
    Path input = Files.createDirectory(directory.resolve("input"));
    for (int index = 0; index < FILE_COUNT; index++) {
      Files.writeString(input.resolve(index + ".csv"), "key\n");
    }
  }

  @Test
  void plansOneTaskForSixteenOfTheJoin() throws IOException {
    assertThat(getTaskCount(createPlan(createJob(false), 16, null))).isEqualTo(1);
    assertThat(getTaskCount(createPlan(createJob(false), 17, null))).isEqualTo(2);
  }

  @Test
  void doesNotLimitASourceWithAnotherConsumer() throws IOException {
    assertThat(getTaskCount(createPlan(createJob(true), 16, null))).isEqualTo(16);
  }

  @Test
  void keepsAStoredTaskCount() throws IOException {
    Job wide =
        (graph, parameters) -> {
          createJob(false).buildGraph(graph, parameters);
          graph.setParallelism("versions", 8);
        };
    JobPlan stored = createPlan(wide, 16, null);
    assertThat(getTaskCount(createPlan(createJob(false), 16, stored))).isEqualTo(8);
  }

  private static int getTaskCount(JobPlan plan) {
    return plan.vertices().get(plan.findVertex("versions")).parallelism();
  }

  private Job createJob(boolean copiesVersions) {
    var source = FileSource.readOnce(directory.resolve("input"), FORMAT);
    EventTime<Item> eventTime = EventTime.withBoundedDisorder(_ -> 0, Duration.ZERO);
    return (graph, _) -> {
      SourceStream<Item> versions = graph.readFrom("versions", source, eventTime);
      graph
          .readFrom("records", source, eventTime)
          .keyBy(Long.class, Item::key)
          .<Item, Item>joinBroadcast(
              "join",
              versions.keyBy(Long.class, Item::key),
              Item.class,
              (item, _, output) -> output.emit(item))
          .writeTo("output", FileSink.of(directory.resolve("output"), FORMAT));
      versions
          .getRejects()
          .map(Item.class, reject -> new Item(reject.offset()))
          .writeTo("rejects", FileSink.of(directory.resolve("rejects"), FORMAT));
      if (copiesVersions) {
        versions.writeTo("copy", FileSink.of(directory.resolve("copy"), FORMAT));
      }
    };
  }

  private static JobPlan createPlan(Job job, int parallelism, @Nullable JobPlan previous)
      throws IOException {
    var spec = new JobSpec("job-1", 1, "job", "", Map.of(), List.of(), parallelism);
    return new Planner(new PhysicalGraph(job, Map.of()), spec, previous)
        .createPlan(parallelism, (_, _) -> TransportScope.CLUSTER);
  }
}
