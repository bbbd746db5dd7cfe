package io.weir.http;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.weir.http.status.JobSnapshot;
import io.weir.http.status.JobStatus;
import io.weir.http.status.WorkerDemand;
import io.weir.http.status.WorkerStatus;
import io.weir.http.status.ZoneStatus;
import io.weir.protocol.format.Release;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.RegionRole;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One scrape. Series exist per job, vertex, edge and worker, and not per task, which bounds their
 * number.
 */
final class PrometheusMetrics {
  private static final Pattern DURATION = Pattern.compile("\\b[0-9][0-9.]* (ms|s|min|h)\\b");
  private static final int MAX_CAUSE_LENGTH = 300;

  /** Loads the management beans at the first scrape. */
  private static final class ProcessMetrics {
    static final PrometheusRegistry REGISTRY = new PrometheusRegistry();

    static {
      JvmMetrics.builder().register(REGISTRY);
    }
  }

  private final List<MetricSnapshot> snapshots = new ArrayList<>();
  private final CounterMetrics counters = new CounterMetrics();
  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();

  /** Adds the JVM's and the process's metrics, under their usual names. */
  void addProcess() {
    ProcessMetrics.REGISTRY.scrape().forEach(snapshots::add);
    addSample(
        "node_release",
        "1, with the release as a label.",
        Labels.of("release", Release.CURRENT.name()),
        1);
  }

  void addWorkerDemand(List<WorkerStatus> workers, List<JobSnapshot> jobs) {
    WorkerDemand.countNeededWorkers(workers, jobs.stream().map(JobSnapshot::status).toList())
        .ifPresent(
            workerCount ->
                addSample(
                    "workers_needed",
                    "The worker count at which the jobs keep half of the threads busy.",
                    Labels.EMPTY,
                    workerCount));
  }

  void addCoordinator(boolean leader) {
    addSample(
        "coordinator_leader",
        "1 on the leader, which alone exports the other metrics.",
        Labels.EMPTY,
        leader ? 1 : 0);
  }

  void addWorkers(List<WorkerStatus> workers) {
    for (WorkerStatus worker : workers) {
      Labels labels = Labels.of("worker", worker.id(), "host", worker.hostLabel());
      addSample(
          "worker_available",
          "0 for a worker that is down, silent, quarantined or excluded.",
          labels,
          worker.available() ? 1 : 0);
      addSample("worker_tasks", "Tasks of all running jobs.", labels, worker.taskCount());
      addSample(
          "worker_busy_threads",
          "The sum of the tasks' busy ratios.",
          labels,
          worker.busyThreads());
      addSample(
          "worker_store_read_bytes",
          "What the tasks of the current attempts have read from the store.",
          labels,
          worker.storeReadBytes());
    }
  }

  void addSavepointSchedule(SavepointScheduler.Status status) {
    addSample(
        "job_savepoint_timestamp_seconds",
        "When the job's newest scheduled savepoint was started, or 0 without one.",
        Labels.of("job_name", status.jobName(), "job_id", status.jobId()),
        status.epochMillis() / 1000.0);
    addSample(
        "job_savepoint_failed",
        "1 if the last try of the job's scheduled savepoint has failed.",
        Labels.of("job_name", status.jobName(), "job_id", status.jobId()),
        status.error() == null ? 0 : 1);
  }

  void addZones(List<ZoneStatus> zones) {
    for (ZoneStatus zone : zones) {
      addSample(
          "zone_survivable",
          "1 if the other zones have a majority of coordinators, and threads for the current load.",
          Labels.of("zone", zone.name()),
          zone.survivable() ? 1 : 0);
    }
  }

  void addJobs(List<JobSnapshot> jobs) {
    Map<String, Long> jobCountByName =
        jobs.stream()
            .collect(Collectors.groupingBy(job -> job.status().name(), Collectors.counting()));
    for (JobSnapshot job : jobs) {
      JobStatus status = job.status();
      // Prometheus reserves the label job for the scrape configuration.
      Labels nameLabels = Labels.of("job_name", status.name());
      // A restored backup can activate a job beside its successor of the same name.
      Labels labels =
          requireNonNull(jobCountByName.get(status.name())) > 1
              ? nameLabels.add("job_id", status.id())
              : nameLabels;
      addSample(
          "job_state",
          "1, with the state as a label.",
          labels.add("state", status.state().name()),
          1);
      addSample("job_attempt", "Rises at every rollback and change.", labels, status.attempt());
      addStall(labels, status.stallCause());
      counters.addJob(labels, job);
      if (status.state() != JobStatus.State.STOPPED) {
        addProgress(labels, status);
        status.vertices().forEach(vertex -> addVertex(labels.add("vertex", vertex.id()), vertex));
        // Two edges may connect the same vertices, and then have the same name.
        IntStream.range(0, status.edges().size())
            .filter(
                index ->
                    status.vertices().get(status.edges().get(index).sourceVertex()).reporting())
            .forEach(
                index ->
                    addEdge(
                        labels
                            .add("edge", status.edges().get(index).name())
                            .add("edge_index", Integer.toString(index)),
                        status.edges().get(index)));
        status.regions().forEach(region -> addRegion(labels, region, job));
      }
    }
  }

  Response createResponse() throws IOException {
    var output = new ByteArrayOutputStream();
    var all = new ArrayList<>(snapshots);
    all.addAll(counters.listSnapshots());
    gauges.values().forEach(gauge -> all.add(gauge.build()));
    PrometheusTextFormatWriter.create().write(output, new MetricSnapshots(all));
    return new Response(
        HttpURLConnection.HTTP_OK, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
  }

  private void addStall(Labels labels, @Nullable String cause) {
    addSample(
        "job_stalled",
        "1 while the job, or one of its sources or sinks, makes no progress.",
        labels,
        cause == null ? 0 : 1);
    if (cause != null) {
      // A duration would start a new series at each scrape.
      String stableCause = DURATION.matcher(cause).replaceAll("N $1");
      addSample(
          "job_stall_cause",
          "1, with the start of the cause as a label.",
          labels.add(
              "cause", stableCause.substring(0, Math.min(stableCause.length(), MAX_CAUSE_LENGTH))),
          1);
    }
  }

  private void addProgress(Labels labels, JobStatus status) {
    addSample(
        "job_commit_age_seconds",
        "The time since the job last committed or had nothing to commit.",
        labels,
        toAgeSeconds(status.commitAgeMillis(), status));
    addSample(
        "job_output_age_seconds",
        "The time since the last visible output, or the output delay if that is longer.",
        labels,
        toAgeSeconds(status.outputAgeMillis(), status));
    addSample(
        "job_output_delay_seconds",
        "The longest present wait of unread input, for a commit or for a publication.",
        labels,
        toAgeSeconds(status.outputDelayMillis(), status));
    addSample(
        "job_event_time_delay_seconds",
        "What a partition holds back, or the watermark lag while there is input.",
        labels,
        toSeconds(status.computeEventTimeDelayMillis()));
  }

  private void addRegion(Labels jobLabels, JobStatus.Region region, JobSnapshot job) {
    Labels labels = jobLabels.add("job_region", region.name());
    addSample(
        "region_commit_age_seconds",
        "The time since the region's last commit.",
        labels,
        toAgeSeconds(region.commitAgeMillis(), job.status()));
    addSample(
        "region_recent_failures",
        "The region's failed attempts in the last 10 minutes, up to 8.",
        labels,
        region.recentFailureCount());
    addSample(
        "region_missing_cores",
        "The cores that the region lacks to keep up with its input.",
        labels,
        region.missingCores());
    job.checkpoints().reversed().stream()
        .filter(
            checkpoint ->
                checkpoint.commitMicros() != null && checkpoint.region().equals(region.name()))
        .findFirst()
        .ifPresent(
            checkpoint ->
                addCheckpoint(
                    region.name().equals(RegionRole.MAIN.name()) ? jobLabels : labels, checkpoint));
  }

  private void addVertex(Labels labels, JobStatus.Vertex vertex) {
    addSample(
        "vertex_watermark_lag_seconds",
        "The wall clock minus the oldest watermark.",
        labels,
        toSeconds(vertex.watermarkLagMillis()));
    if (!vertex.reporting()) {
      return;
    }
    addSample("vertex_records_per_second", "The input rate.", labels, vertex.recordsPerSecond());
    addSample("vertex_busy_ratio", "The maximum over the tasks.", labels, vertex.busyRatio());
    addSample(
        "vertex_backpressured_ratio",
        "The maximum over the tasks.",
        labels,
        vertex.backpressuredRatio());
    addSample("vertex_state_bytes", "Keyed state.", labels, vertex.stateBytes());
    addSample(
        "vertex_buffered_bytes",
        "Waiting join records or unpublished output.",
        labels,
        vertex.bufferedBytes());
    if (vertex.kind() == JobPlan.VertexKind.SOURCE) {
      addSample("source_lag_offsets", "Unread offsets.", labels, vertex.sourceLag());
    }
  }

  private void addEdge(Labels labels, JobStatus.Edge edge) {
    addSample("edge_records_per_second", "The record rate.", labels, edge.recordsPerSecond());
    addSample("edge_bytes_per_second", "The byte rate.", labels, edge.bytesPerSecond());
    addSample(
        "edge_used_credit_bytes",
        "Credit that the receivers have not returned.",
        labels,
        edge.usedCreditBytes());
    addSample("edge_credit_bytes", "The credit limit of all channels.", labels, edge.creditBytes());
    addSample(
        "edge_max_credit_ratio",
        "The share of its credit that the fullest channel uses.",
        labels,
        edge.fullestChannel() == null ? null : edge.fullestChannel().creditRatio());
  }

  private void addCheckpoint(Labels labels, JobSnapshot.Checkpoint checkpoint) {
    Map.of(
            "snapshot",
            checkpoint.snapshotMicros(),
            "write",
            checkpoint.writeMicros(),
            "commit",
            requireNonNull(checkpoint.commitMicros()))
        .forEach(
            (phase, micros) ->
                addSample(
                    "checkpoint_phase_seconds",
                    "The phases of the last committed checkpoint.",
                    labels.add("phase", phase),
                    micros / 1e6));
    addSample(
        "checkpoint_size_bytes",
        "The size of the last committed checkpoint.",
        labels,
        checkpoint.sizeBytes());
  }

  /** Omits the sample if {@code value} is null. */
  private void addSample(String name, String help, Labels labels, @Nullable Number value) {
    if (value != null) {
      gauges
          .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name("weir_" + name).help(help))
          .dataPoint(
              GaugeSnapshot.GaugeDataPointSnapshot.builder()
                  .labels(labels)
                  .value(value.doubleValue())
                  .build());
    }
  }

  /** The unknown age of a stalled job exceeds every threshold. */
  private static @Nullable Double toAgeSeconds(@Nullable Long millis, JobStatus status) {
    return millis == null && status.stallCause() != null
        ? Double.valueOf(Double.POSITIVE_INFINITY)
        : toSeconds(millis);
  }

  private static @Nullable Double toSeconds(@Nullable Long millis) {
    return millis == null ? null : millis / 1e3;
  }
}
