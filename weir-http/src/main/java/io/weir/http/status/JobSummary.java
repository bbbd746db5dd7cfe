package io.weir.http.status;

import io.weir.coordinator.job.JobView;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.SecretMask;
import io.weir.protocol.net.NodeAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Aggregates the statuses of a job's tasks into its status document. */
final class JobSummary {
  private static final long RECENT_FAILURE_MILLIS = 600_000;

  private final JobView view;
  private final JobPlan plan;
  private final List<List<TaskStatus>> tasks;
  private final OutputMeter outputMeter;
  private final long nowMillis;

  JobSummary(JobView view, List<List<TaskStatus>> tasks, OutputMeter outputMeter, long nowMillis) {
    this.view = view;
    this.plan = view.record().deployment().plan();
    this.tasks = tasks;
    this.outputMeter = outputMeter;
    this.nowMillis = nowMillis;
  }

  JobStatus createStatus() {
    Deployment deployment = view.record().deployment();
    var mask = new SecretMask(deployment.job().parameters());
    boolean deployed = view.record().state() == RegionRecord.State.RUNNING;
    List<JobStatus.Vertex> vertices =
        IntStream.range(0, plan.vertices().size()).mapToObj(this::summarizeVertex).toList();
    List<JobStatus.Vertex> sources =
        vertices.stream().filter(vertex -> vertex.kind() == JobPlan.VertexKind.SOURCE).toList();
    // Sinks are left out, since a source that no operator waits for may have any event time.
    Long watermarkLagMillis =
        vertices.stream()
            .filter(vertex -> vertex.kind() != JobPlan.VertexKind.SINK)
            .map(JobStatus.Vertex::watermarkLagMillis)
            .filter(Objects::nonNull)
            .max(Long::compare)
            .orElse(null);
    Long sourceLag = JobStatus.sumSourceLags(sources);
    JobStatus.WatermarkHolder holder = WatermarkSearch.findHolder(plan, tasks);
    var region =
        new JobStatus.Region(
            view.getRegionName(),
            getState(),
            deployment.attempt(),
            view.committedCheckpointId(),
            deployed ? view.commitAgeMillis() : null,
            sourceLag,
            (int)
                view.record().errors().stream()
                    .filter(failure -> nowMillis - failure.epochMillis() < RECENT_FAILURE_MILLIS)
                    .count(),
            view.missingCores(),
            deployed
                ? deployment.placement().workers().stream().map(NodeAddress::id).toList()
                : List.of(),
            view.standbys().stream().map(NodeAddress::id).toList(),
            vertices.stream().map(JobStatus.Vertex::id).toList());
    String stallCause =
        view.stallCause() == null
            ? WatermarkSearch.findStallCause(plan, holder)
            : mask.maskText(view.stallCause());
    OutputMeter.Measurement output =
        view.record().isActive()
            ? outputMeter.measureOutput(
                stallCause != null,
                // A task without reports may be stalled, although the others commit.
                vertices.stream().allMatch(JobStatus.Vertex::reporting)
                    ? region.commitAgeMillis()
                    : null,
                nowMillis)
            : new OutputMeter.Measurement(null, null);
    return new JobStatus(
        deployment.job().id(),
        deployment.job().name(),
        getState(),
        stallCause,
        deployment.attempt(),
        view.committedCheckpointId(),
        region.commitAgeMillis(),
        output.ageMillis(),
        output.delayMillis(),
        region.workers().size(),
        tasks.stream().mapToInt(List::size).sum(),
        sources.stream().allMatch(JobStatus.Vertex::reporting),
        Math.rint(sources.stream().mapToDouble(JobStatus.Vertex::recordsPerSecond).sum()),
        sourceLag,
        JobStatus.WatermarkHolder.preventsWatermark(holder) ? null : watermarkLagMillis,
        new BottleneckSearch(plan, tasks).findBottleneck(),
        holder,
        mask.maskParameters(),
        List.of(region),
        vertices,
        IntStream.range(0, plan.edges().size()).mapToObj(this::summarizeEdge).toList(),
        view.record().errors().reversed().stream()
            .map(failure -> describeFailure(failure, mask))
            .toList(),
        view.record().repairs().reversed().stream()
            .filter(entry -> entry.repair().coversRegion(deployment.job().region()))
            .map(entry -> JobStatus.Repair.describeEntry(entry, deployment.job().name()))
            .toList());
  }

  private JobStatus.State getState() {
    return switch (view.record().state()) {
      case RUNNING ->
          view.running()
              ? JobStatus.State.RUNNING
              : isRecovering() ? JobStatus.State.RESTARTING : JobStatus.State.STARTING;
      case STOPPED -> JobStatus.State.STOPPED;
      case FINISHED -> JobStatus.State.FINISHED;
      case CANCELLED -> JobStatus.State.CANCELLED;
    };
  }

  /** A failure is over once a later attempt has committed. */
  private boolean isRecovering() {
    return view.record().errors().stream()
        .anyMatch(
            failure -> failure.attempt() >= CheckpointIds.getAttempt(view.committedCheckpointId()));
  }

  private JobStatus.Vertex summarizeVertex(int vertexIndex) {
    JobPlan.Vertex vertex = plan.vertices().get(vertexIndex);
    List<TaskStatus> members = getTasks(vertexIndex);
    long watermark = members.stream().mapToLong(TaskStatus::watermark).min().orElse(Long.MIN_VALUE);
    boolean reporting = !members.isEmpty() && members.stream().allMatch(TaskStatus::reporting);
    return new JobStatus.Vertex(
        vertex.id(),
        vertex.kind(),
        vertex.parallelism(),
        vertex.operatorNames(),
        reporting,
        members.stream().mapToLong(TaskStatus::recordCount).sum(),
        Math.rint(members.stream().mapToDouble(TaskStatus::recordsPerSecond).sum() * 10) / 10,
        members.stream().mapToDouble(TaskStatus::busyRatio).max().orElse(0),
        members.stream().mapToDouble(TaskStatus::backpressuredRatio).max().orElse(0),
        // The watermark of a log without timestamps stays at or below 0.
        watermark <= 0 || watermark == Long.MAX_VALUE ? null : nowMillis - watermark,
        reporting && members.stream().noneMatch(TaskStatus::stalled)
            ? members.stream().mapToLong(TaskStatus::sourceLag).sum()
            : null,
        members.stream().mapToLong(TaskStatus::stateBytes).sum(),
        members.stream().mapToLong(TaskStatus::bufferedBytes).sum(),
        members.stream().anyMatch(task -> task.reporting() && task.stallCause() != null));
  }

  private JobStatus.Edge summarizeEdge(int edgeIndex) {
    JobPlan.Edge edge = plan.edges().get(edgeIndex);
    List<TaskStatus.Output> outputs =
        getTasks(edge.sourceVertex()).stream()
            .flatMap(task -> task.outputs().stream())
            .filter(output -> output.edgeIndex() == edgeIndex)
            .toList();
    List<String> transports =
        outputs.isEmpty()
            ? List.of(edge.transport())
            : outputs.stream()
                .flatMap(output -> output.transports().stream())
                .distinct()
                .sorted()
                .toList();
    return new JobStatus.Edge(
        edge.name(),
        edge.sourceVertex(),
        edge.targetVertex(),
        edge.routing(),
        transports,
        Math.rint(outputs.stream().mapToDouble(TaskStatus.Output::recordsPerSecond).sum() * 10)
            / 10,
        outputs.stream().mapToDouble(TaskStatus.Output::bytesPerSecond).sum(),
        outputs.stream().mapToLong(TaskStatus.Output::usedCreditBytes).sum(),
        outputs.stream().mapToLong(TaskStatus.Output::creditBytes).sum(),
        getTasks(edge.sourceVertex()).stream()
            .filter(task -> task.backpressuredRatio() >= BottleneckSearch.MIN_BACKPRESSURED_RATIO)
            .flatMap(task -> task.outputs().stream())
            .anyMatch(output -> output.edgeIndex() == edgeIndex && output.blockingTaskIndex() >= 0),
        getTasks(edge.sourceVertex()).stream()
            .filter(TaskStatus::reporting)
            .flatMap(task -> task.outputs().stream())
            .filter(output -> output.edgeIndex() == edgeIndex)
            .map(TaskStatus.Output::fullestChannel)
            .max(Comparator.comparingDouble(JobStatus.Channel::creditRatio))
            .orElse(null));
  }

  private List<TaskStatus> getTasks(int vertexIndex) {
    return tasks.isEmpty() ? List.of() : tasks.get(vertexIndex);
  }

  private static JobStatus.Failure describeFailure(RegionRecord.Failure failure, SecretMask mask) {
    JobError error = mask.maskError(failure.error());
    return new JobStatus.Failure(
        failure.attempt(),
        failure.epochMillis(),
        error.message(),
        error.causedByJob(),
        error.operator(),
        error.inputPosition(),
        error.stackTrace());
  }
}
