package io.weir.http.status;

import io.weir.coordinator.job.JobView;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Placement;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Accumulates one region's reports. Not thread-safe. */
final class JobMonitor {
  private static final int MAX_CHECKPOINT_COUNT = 600;

  private final TreeMap<Long, JobSnapshot.Checkpoint> checkpoints = new TreeMap<>();
  private List<List<TaskSampler>> samplers = List.of();
  private int attempt;

  void addView(JobView view, long nowMillis) {
    Deployment deployment = view.record().deployment();
    if (view.record().state() != RegionRecord.State.RUNNING) {
      samplers = List.of();
      attempt = 0;
      return;
    }
    if (deployment.attempt() != attempt) {
      attempt = deployment.attempt();
      samplers = createSamplers(deployment.placement());
    }
    for (AttemptReport report : view.reports()) {
      if (report != null) {
        report
            .tasks()
            .forEach(
                task ->
                    samplers
                        .get(task.vertexIndex())
                        .get(task.taskIndex())
                        .addReport(task, nowMillis));
        report.checkpoints().forEach(checkpoint -> addCheckpoint(view.getRegionName(), checkpoint));
      }
    }
  }

  /** {@code view} is the one that was added last. */
  JobSnapshot createSnapshot(JobView view, long nowMillis) {
    List<List<TaskStatus>> tasks =
        samplers.stream()
            .map(
                vertexSamplers ->
                    vertexSamplers.stream()
                        .map(sampler -> sampler.createStatus(nowMillis))
                        .toList())
            .toList();
    return new JobSnapshot(
        new JobSummary(view, tasks, nowMillis).createStatus(),
        tasks,
        List.copyOf(checkpoints.values()));
  }

  private void addCheckpoint(String regionName, AttemptReport.CheckpointReport report) {
    checkpoints.put(
        report.checkpointId(),
        new JobSnapshot.Checkpoint(
            regionName,
            report.checkpointId(),
            CheckpointIds.getAttempt(report.checkpointId()),
            report.startEpochMillis(),
            report.snapshotMicros(),
            report.writeMicros(),
            report.commitMicros() < 0 ? null : report.commitMicros(),
            report.sizeBytes(),
            report.channelStateBytes()));
    if (checkpoints.size() > MAX_CHECKPOINT_COUNT) {
      checkpoints.pollFirstEntry();
    }
  }

  private static List<List<TaskSampler>> createSamplers(Placement placement) {
    return IntStream.range(0, placement.workerIndexes().size())
        .mapToObj(
            vertexIndex ->
                IntStream.range(0, placement.workerIndexes().get(vertexIndex).size())
                    .mapToObj(
                        taskIndex ->
                            new TaskSampler(
                                vertexIndex,
                                taskIndex,
                                placement
                                    .workers()
                                    .get(placement.getWorkerIndex(vertexIndex, taskIndex))
                                    .id()))
                    .toList())
        .toList();
  }
}
