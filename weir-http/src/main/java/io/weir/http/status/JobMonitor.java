package io.weir.http.status;

import io.weir.coordinator.job.JobView;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.SecretMask;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Accumulates one region's reports. Not thread-safe. */
final class JobMonitor {
  private static final int MAX_CHECKPOINT_COUNT = 600;

  private final TreeMap<Long, JobSnapshot.Checkpoint> checkpoints = new TreeMap<>();
  private final RegionCounters counters = new RegionCounters();
  private final StalenessHistory staleness = new StalenessHistory();
  private final OutputMeter outputMeter = new OutputMeter();
  private List<List<TaskSampler>> samplers = List.of();
  private int attempt;

  /** True if the next view is only a baseline, since its increase is in another leader's totals. */
  private boolean interrupted;

  void markInterruption() {
    interrupted = true;
    outputMeter.clearHistory();
  }

  void addView(JobView view, long nowMillis) {
    Deployment deployment = view.record().deployment();
    boolean counting = !interrupted;
    interrupted = false;
    counters.addFailures(view.record().errors(), counting);
    if (!view.record().isActive()) {
      samplers = List.of();
    }
    if (view.record().state() != RegionRecord.State.RUNNING) {
      outputMeter.finishAttempt();
    }
    // Concurrent requests can add their views out of order, which must not count an attempt twice.
    if (view.record().state() != RegionRecord.State.RUNNING || deployment.attempt() < attempt) {
      return;
    }
    if (deployment.attempt() != attempt || samplers.isEmpty()) {
      attempt = deployment.attempt();
      outputMeter.finishAttempt();
      samplers = createSamplers(deployment.placement());
    }
    for (AttemptReport report : view.reports()) {
      if (report != null) {
        report.tasks().forEach(task -> addTask(deployment, task, counting, nowMillis));
        report
            .checkpoints()
            .forEach(checkpoint -> addCheckpoint(view.getRegionName(), checkpoint, nowMillis));
      }
    }
  }

  /** Call it about once per second, with the view that was added last. */
  void sampleStaleness(JobView view, long nowMillis) {
    staleness.addStatus(
        new JobSummary(view, listTasks(view, nowMillis), outputMeter, nowMillis).createStatus(),
        nowMillis);
  }

  StalenessHistory.Series createStalenessSeries(JobView view, long nowMillis) {
    // The newest bucket may so far have only a checkpoint, and so no known age.
    sampleStaleness(view, nowMillis);
    return staleness.createSeries(view.getRegionName(), nowMillis);
  }

  /** {@code view} is the one that was added last. */
  JobSnapshot createSnapshot(JobView view, long nowMillis) {
    List<List<TaskStatus>> tasks = listTasks(view, nowMillis);
    return new JobSnapshot(
        new JobSummary(view, tasks, outputMeter, nowMillis).createStatus(),
        tasks,
        List.copyOf(checkpoints.values()),
        List.of(counters.createSnapshot(view.record().deployment().plan())));
  }

  private List<List<TaskStatus>> listTasks(JobView view, long nowMillis) {
    if (view.record().state() != RegionRecord.State.RUNNING) {
      return List.of();
    }
    Deployment deployment = view.record().deployment();
    var mask = new SecretMask(deployment.job().parameters());
    return (deployment.attempt() == attempt ? samplers : createSamplers(deployment.placement()))
        .stream()
            .map(
                vertexSamplers ->
                    vertexSamplers.stream()
                        .map(sampler -> sampler.createStatus(mask, nowMillis))
                        .toList())
            .toList();
  }

  private void addTask(
      Deployment deployment, AttemptReport.TaskReport task, boolean counting, long nowMillis) {
    AttemptReport.TaskReport previous =
        samplers.get(task.vertexIndex()).get(task.taskIndex()).addReport(task, nowMillis);
    if (previous != null) {
      outputMeter.addReport(task, nowMillis);
    }
    if (previous != null && counting) {
      counters.addIncrease(
          deployment.plan().vertices().get(task.vertexIndex()).id(), previous, task);
    }
  }

  private void addCheckpoint(
      String regionName, AttemptReport.CheckpointReport report, long nowMillis) {
    JobSnapshot.Checkpoint known = checkpoints.get(report.checkpointId());
    if (report.commitMicros() >= 0 && (known == null || known.commitMicros() == null)) {
      staleness.addCheckpoint(report, nowMillis);
    }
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
