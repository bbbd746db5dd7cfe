package io.weir.http;

import io.weir.api.graph.MetricValue;
import io.weir.coordinator.job.JobView;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.AttemptReport.CheckpointReport;
import io.weir.protocol.job.AttemptReport.EdgeReport;
import io.weir.protocol.job.AttemptReport.PartitionReport;
import io.weir.protocol.job.AttemptReport.SinkReport;
import io.weir.protocol.job.AttemptReport.TaskReport;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.net.TransportScope;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Creates views of a job {@code input -> parse -> score} in which task i of each vertex runs on
 * worker i.
 */
final class SampleJob {
  static final String PASSWORD = "correct-horse";
  static final long RECORDS_PER_SECOND = 100;

  static final long SOURCE_LAG = 12;

  record Load(double busyRatio, double backpressuredRatio, int blockingTaskIndex) {}

  /** By vertex index and task index. */
  final Map<List<Integer>, Load> loads = new ConcurrentHashMap<>();

  /** By vertex index and task index. */
  final Map<List<Integer>, String> taskStallCauses = new ConcurrentHashMap<>();

  final Map<Integer, PartitionReport> partitions = new ConcurrentHashMap<>();
  final List<RegionRecord.Failure> errors = new CopyOnWriteArrayList<>();
  final Map<String, String> parameters = new ConcurrentHashMap<>(Map.of("db.password", PASSWORD));
  final List<CheckpointReport> earlierCheckpoints = new CopyOnWriteArrayList<>();
  volatile int attempt = 1;
  volatile int missingCores;

  /** That of the job's histogram. */
  volatile double bound = 1;

  volatile String counterName = "parsed";
  volatile boolean running = true;
  volatile String stallCause;
  volatile RegionRecord.State state = RegionRecord.State.RUNNING;
  volatile long watermark = Long.MIN_VALUE;

  /** Makes the view that of a leader which has had no recent heartbeat, and seen no commit. */
  volatile boolean silent;

  /** Creates that of each task of the last vertex. */
  volatile Supplier<SinkReport> sinkReportFactory = () -> new SinkReport(100L, 0);

  private final int parallelism;

  SampleJob(int parallelism) {
    this.parallelism = parallelism;
  }

  JobView createView(long elapsedSeconds) {
    List<Integer> indexes = IntStream.range(0, parallelism).boxed().toList();
    var plan =
        new JobPlan(
            List.of(
                createVertex("input", JobPlan.VertexKind.SOURCE),
                createVertex("parse", JobPlan.VertexKind.KEYED),
                createVertex("score", JobPlan.VertexKind.KEYED)),
            List.of(createEdge("input->parse", 0), createEdge("parse->score", 1)),
            50);
    var placement =
        new Placement(
            indexes.stream()
                .map(index -> new NodeAddress("worker-" + index, 1, "host", Map.of()))
                .toList(),
            List.of(indexes, indexes, indexes));
    var deployment =
        new Deployment(
            new JobSpec(
                "sample-1", 1, "sample", "jars/" + "0".repeat(64), parameters, List.of(), 0),
            attempt,
            plan,
            placement,
            null);
    long checkpointId = CheckpointIds.getFirstId(attempt) + elapsedSeconds;
    List<AttemptReport> reports =
        indexes.stream()
            .map(
                index ->
                    new AttemptReport(
                        "sample-1",
                        attempt,
                        true,
                        3,
                        0,
                        IntStream.range(0, 3)
                            .mapToObj(
                                vertexIndex -> createReport(vertexIndex, index, elapsedSeconds))
                            .toList(),
                        index == 0
                            ? Stream.concat(
                                    earlierCheckpoints.stream(),
                                    Stream.of(
                                        new CheckpointReport(
                                            checkpointId, 0, 1000, 2000, 3000, 4096, 0)))
                                .toList()
                            : List.of(),
                        false))
            .toList();
    return new JobView(
        new RegionRecord(1, state, deployment, List.copyOf(errors)),
        running,
        checkpointId,
        silent ? null : Long.valueOf(250),
        stallCause,
        missingCores,
        silent ? Collections.nCopies(parallelism, null) : reports);
  }

  private TaskReport createReport(int vertexIndex, int taskIndex, long elapsedSeconds) {
    Load load = loads.getOrDefault(List.of(vertexIndex, taskIndex), new Load(0.1, 0, -1));
    long nanos = TimeUnit.SECONDS.toNanos(elapsedSeconds);
    long recordCount = elapsedSeconds * RECORDS_PER_SECOND;
    return new TaskReport(
        vertexIndex,
        taskIndex,
        recordCount,
        (long) (load.busyRatio() * nanos),
        (long) (load.backpressuredRatio() * nanos),
        nanos,
        watermark,
        SOURCE_LAG,
        0,
        0,
        vertexIndex == 2
            ? List.of()
            : List.of(
                new EdgeReport(
                    vertexIndex,
                    List.of("shm"),
                    recordCount,
                    recordCount * 10,
                    25,
                    100,
                    load.blockingTaskIndex(),
                    Math.max(0, load.blockingTaskIndex()),
                    load.blockingTaskIndex() < 0 ? 0.25 : 1)),
        vertexIndex == 0
            ? List.of(
                partitions.getOrDefault(
                    taskIndex,
                    new PartitionReport(taskIndex, recordCount, 100_000, 0, 0, Long.MAX_VALUE, 0L)))
            : List.of(),
        taskStallCauses.get(List.of(vertexIndex, taskIndex)),
        null,
        null,
        SOURCE_LAG,
        vertexIndex == 0 ? Map.of("LATE", elapsedSeconds) : Map.of(),
        vertexIndex == 1 || (vertexIndex == 0 && taskIndex == 0)
            ? createMetrics(vertexIndex == 1 ? elapsedSeconds : 0)
            : List.of(),
        vertexIndex == 2 ? sinkReportFactory.get() : null);
  }

  private List<MetricValue> createMetrics(long elapsedSeconds) {
    return List.of(
        new MetricValue(counterName, List.of(), List.of(elapsedSeconds * RECORDS_PER_SECOND), 0),
        new MetricValue(
            "size", List.of(bound), List.of(elapsedSeconds, 0L), 0.5 * (double) elapsedSeconds));
  }

  private JobPlan.Vertex createVertex(String id, JobPlan.VertexKind kind) {
    return new JobPlan.Vertex(id, kind, parallelism, 0, List.of(id), List.of());
  }

  private static JobPlan.Edge createEdge(String name, int sourceVertex) {
    return new JobPlan.Edge(
        name,
        sourceVertex,
        sourceVertex + 1,
        JobPlan.Routing.KEYED,
        "auto",
        TransportScope.values()[0]);
  }
}
