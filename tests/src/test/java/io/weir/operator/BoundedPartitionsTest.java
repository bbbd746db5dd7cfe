package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.Job;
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
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Updates a job after a file was added to its input directory. */
final class BoundedPartitionsTest {
  record Item(long key) {}

  private static final FileFormat<Item> FORMAT = FileFormat.ofCsv(Item.class);

  @TempDir Path inputDirectory;
  @TempDir Path outputDirectory;

  @Test
  void omitsAFileAddedToABoundedSourceOnlyWithTheFlag() throws IOException {
    FileSource<Item> source = FileSource.readOnce(inputDirectory, FORMAT);
    JobPlan previous = planAndAddFile(source);
    assertThatThrownBy(() -> planJob(source, previous, Map.of()))
        .hasMessageContainingAll("partitionCount=2", "--allow-partial-results=input:partitions");
    JobPlan plan =
        planJob(source, previous, Map.of("weir.allow-partial-results", "input:partitions"));
    assertThat(plan.vertices().getFirst().partitionCount()).isEqualTo(1);
  }

  @Test
  void includesAllFilesOfASourceThatBecomesBounded() throws IOException {
    JobPlan previous = planAndAddFile(FileSource.followFiles(inputDirectory, FORMAT));
    JobPlan plan = planJob(FileSource.readOnce(inputDirectory, FORMAT), previous, Map.of());
    assertThat(plan.vertices().getFirst().partitionCount()).isEqualTo(2);
  }

  private JobPlan planAndAddFile(FileSource<Item> source) throws IOException {
    Files.writeString(inputDirectory.resolve("a.csv"), "key\n1\n");
    JobPlan plan = planJob(source, null, Map.of());
    Files.writeString(inputDirectory.resolve("b.csv"), "key\n2\n");
    return plan;
  }

  private JobPlan planJob(
      FileSource<Item> source, @Nullable JobPlan previous, Map<String, String> parameters)
      throws IOException {
    Job job =
        (graph, _) ->
            graph.readFrom("input", source).writeTo("output", FileSink.of(outputDirectory, FORMAT));
    var spec = new JobSpec("job-1", 1, "job", "", parameters, List.of(), 2);
    return new Planner(new PhysicalGraph(job, parameters), spec, previous)
        .createPlan(2, (_, _) -> TransportScope.CLUSTER);
  }
}
