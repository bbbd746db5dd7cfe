package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceReader;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.file.FileSource;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.CoordinatorClient;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.RegionRole;
import io.weir.runtime.worker.WorkerRuntime;
import io.weir.state.checkpoint.StateBackend;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers what happens on one worker between the planning of a job and its first checkpoint. */
@Tag("simulation")
final class WorkerStartTest implements CoordinatorClient {
  record Item(long key) {}

  private record RecordingSource(Source<Item> files, List<String> openedIds)
      implements Source<Item> {
    @Override
    public Class<Item> getRecordType() {
      return Item.class;
    }

    @Override
    public int fetchPartitionCount() throws IOException {
      return files.fetchPartitionCount();
    }

    @Override
    public SourceReader<Item> createReader(ConnectorContext context, Runnable wakeUp) {
      openedIds.add(context.operatorId());
      return files.createReader(context, wakeUp);
    }
  }

  private static final FileFormat<Item> FORMAT = FileFormat.ofCsv(Item.class);

  @TempDir Path inputDirectory;
  @TempDir Path outputDirectory;
  @TempDir Path stateDirectory;
  private final EventQueue queue = new EventQueue(new Random(1));
  private final List<CommitProposal> proposals = new ArrayList<>();
  private final List<JobError> errors = new ArrayList<>();
  private WorkerRuntime runtime;

  @Test
  void failsIfAnAddedFileDisplacesAPlannedOne() throws IOException {
    addFileBeforeStart("a.csv");
    assertThat(proposals).isEmpty();
    assertThat(errors).singleElement().asString().contains("differ from those at submission");
  }

  @Test
  void ignoresAnAddedFileThatSortsLast() throws IOException {
    addFileBeforeStart("c.csv");
    assertThat(errors).isEmpty();
    assertThat(proposals).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"main", "second"})
  void warmsUpAllRegionsWithTheDeploymentOfOne(String regionName) throws IOException {
    var openedIds = new ArrayList<String>();
    var source = new RecordingSource(FileSource.readOnce(inputDirectory, FORMAT), openedIds);
    Job job =
        (graph, _) -> {
          var shared = graph.readFrom("shared", source, EventTime.ofLogTime());
          shared.writeTo("copies", FileSink.of(outputDirectory.resolve("copies"), FORMAT));
          shared
              .keyBy(Long.class, Item::key)
              .<Item, Item>joinTemporal(
                  "join",
                  graph
                      .readFrom("versions", source, EventTime.ofLogTime())
                      .keyBy(Long.class, Item::key),
                  Item.class,
                  (item, _, output) -> output.emit(item))
              .writeTo("joined", FileSink.of(outputDirectory.resolve("joined"), FORMAT));
          graph.addRegion("second", "joined");
        };
    Deployment deployment = planRegion(job, regionName);
    assertThat(queue.runUntil(10_000, runtime.warmUpJob(deployment)::isDone)).isTrue();
    assertThat(openedIds).containsExactlyInAnyOrder("shared", "shared", "versions");
  }

  @Override
  public void proposeCommit(CommitProposal proposal) {
    proposals.add(proposal);
  }

  @Override
  public void reportRunning(String jobId, int attempt) {}

  @Override
  public void reportFailure(String jobId, int attempt, JobError error) {
    errors.add(error);
  }

  private void addFileBeforeStart(String fileName) throws IOException {
    Deployment deployment =
        planRegion(
            (graph, _) ->
                graph
                    .readFrom("input", FileSource.readOnce(inputDirectory, FORMAT))
                    .writeTo("output", FileSink.of(outputDirectory, FORMAT)),
            "main");
    Files.writeString(inputDirectory.resolve(fileName), "key\n2\n");
    runtime.deployAttempt(deployment);
    queue.runUntil(10_000, () -> !proposals.isEmpty());
    runtime.stopJob(deployment.job().id(), deployment.attempt());
    queue.runUntil(1000, () -> false);
  }

  private Deployment planRegion(Job job, String regionName) throws IOException {
    Files.writeString(inputDirectory.resolve("b.csv"), "key\n1\n");
    var node = new SimulatedNode(queue, new HashMap<>(), new CreditLedger(queue), "worker", "host");
    var backend = new StateBackend(new MemoryStore(() -> {}), stateDirectory, 1 << 24, node);
    runtime = new WorkerRuntime(node, node, this, backend, _ -> job, 1 << 24, List.of());
    var main = new JobSpec("job-1", 1, "job", "", Map.of(), List.of(), 1);
    var role = new RegionRole(regionName, List.of());
    JobSpec spec =
        main.withRegion(role.isDeclared() ? main.createRegionId(regionName, 1) : main.id(), role);
    var planned = runtime.planJob(spec, 1, null);
    assertThat(queue.runUntil(10_000, planned::isDone)).isTrue();
    JobPlan plan = planned.join().plan();
    var placement =
        new Placement(
            List.of(node.getLocalAddress()),
            plan.vertices().stream()
                .map(vertex -> Collections.nCopies(vertex.parallelism(), 0))
                .toList());
    return new Deployment(spec, 1, plan, placement, null);
  }
}
