package io.weir.cli.job;

import io.weir.coordinator.raft.ReplicaStatus;
import io.weir.http.status.JobStatus;
import io.weir.http.status.Units;
import io.weir.http.status.WorkerStatus;
import io.weir.http.status.ZoneStatus;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.job.JobPlan;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats job statuses for people. */
final class StatusText {
  private static final String UNKNOWN = "-";

  private StatusText() {}

  static String formatStatus(JobStatus status) {
    var text =
        new StringBuilder(
            "%s is %s at attempt %d; committed checkpoint %d\n"
                .formatted(
                    status.name(),
                    formatState(status),
                    status.attempt(),
                    status.committedCheckpoint()));
    if (status.stallCause() != null) {
      text.append("cause: ").append(status.stallCause()).append('\n');
    }
    if (status.state().isDeployed() || status.state() == JobStatus.State.STOPPED) {
      text.append(
          "output age %s; output delay %s\n"
              .formatted(
                  formatMillis(status.outputAgeMillis()),
                  formatMillis(status.outputDelayMillis())));
    }
    if (status.state().isDeployed()) {
      text.append(
          "%s records/s in %s on %s; last commit %s; source lag %s; watermark lag %s\n"
              .formatted(
                  formatRate(status),
                  formatQuantity(status.taskCount(), "task"),
                  formatQuantity(status.workerCount(), "worker"),
                  status.commitAgeMillis() == null
                      ? "unknown"
                      : formatMillis(status.commitAgeMillis()) + " ago",
                  formatCount(status.sourceLag()),
                  formatMillis(status.watermarkLagMillis())));
      for (JobStatus.Region region : status.regions()) {
        if (region.missingCores() > 0) {
          text.append(
              "overload: region %s needs %d more %s to keep up with its input\n"
                  .formatted(
                      region.name(),
                      region.missingCores(),
                      region.missingCores() == 1 ? "core" : "cores"));
        }
      }
      if (status.bottleneck() != null) {
        text.append("bottleneck: ").append(status.bottleneck().description()).append('\n');
      }
      if (status.watermarkHolder() != null) {
        text.append("event time: ").append(status.watermarkHolder().description()).append('\n');
      }
      if (status.regions().size() > 1) {
        text.append('\n').append(formatRegions(status.regions()));
      }
      text.append('\n')
          .append(formatVertices(status.vertices()))
          .append('\n')
          .append(formatEdges(status));
    }
    if (!status.errors().isEmpty()) {
      text.append('\n').append(formatFailure(status.errors().getFirst())).append('\n');
    }
    status.repairs().forEach(repair -> text.append(formatRepair(repair)).append('\n'));
    return text.toString();
  }

  static String formatRepair(JobStatus.Repair repair) {
    return "repair %d of %s is %s: %s%s"
        .formatted(
            repair.id(),
            Instant.ofEpochMilli(repair.epochMillis()),
            repair.state(),
            repair.command(),
            repair.reason().isEmpty() ? "" : " (" + repair.reason() + ")");
  }

  static String formatJobs(List<JobStatus> jobs) {
    return formatTable(
        List.of("NAME", "STATE", "ATTEMPT", "RECORDS/S", "COMMIT AGE", "OUTPUT AGE", "ID"),
        jobs.stream()
            .map(
                job ->
                    List.of(
                        job.name(),
                        formatState(job),
                        Integer.toString(job.attempt()),
                        formatRate(job),
                        formatMillis(job.commitAgeMillis()),
                        formatMillis(job.outputAgeMillis()),
                        job.id())));
  }

  static String formatWorkers(List<WorkerStatus> workers) {
    return formatTable(
        List.of("ID", "HOST", "STATE", "TASKS", "BUSY THREADS", "STATE BYTES", "RELEASE", "ZONE"),
        workers.stream()
            .map(
                worker ->
                    List.of(
                        worker.id(),
                        worker.hostLabel(),
                        worker.exclusion() != Exclusion.NONE
                            ? worker.exclusion().name()
                            : worker.available() ? "AVAILABLE" : "UNAVAILABLE",
                        Integer.toString(worker.taskCount()),
                        Double.toString(worker.busyThreads()),
                        formatBytes((double) worker.stateBytes()),
                        worker.release().name(),
                        worker.zone())));
  }

  static String formatReplicas(List<ReplicaStatus> replicas) {
    return formatTable(
        List.of("ID", "STATE", "RELEASE", "ZONE"),
        replicas.stream()
            .map(
                replica ->
                    List.of(
                        replica.id(),
                        replica.leader()
                            ? "LEADER"
                            : replica.caughtUp()
                                ? "FOLLOWER"
                                : replica.responsive() ? "BEHIND" : "UNAVAILABLE",
                        replica.release().name(),
                        replica.zone())));
  }

  static String formatZones(List<ZoneStatus> zones) {
    return formatTable(
        List.of("ZONE", "COORDINATORS", "WORKERS", "WITHOUT IT"),
        zones.stream()
            .map(
                zone ->
                    List.of(
                        zone.name(),
                        Integer.toString(zone.coordinatorCount()),
                        Integer.toString(zone.workerCount()),
                        "%s: %s majority, and %d threads for a load of %s"
                            .formatted(
                                zone.survivable() ? "OK" : "AT RISK",
                                zone.keepsMajority() ? "a" : "no",
                                zone.remainingThreads(),
                                zone.requiredThreads()))));
  }

  static String formatFailure(JobStatus.Failure failure) {
    return "attempt "
        + failure.attempt()
        + " failed"
        + (failure.operator().isEmpty() ? "" : " in operator " + failure.operator())
        + (failure.inputPosition().isEmpty() ? "" : " at " + failure.inputPosition())
        + ": "
        + (failure.stackTrace().isEmpty() ? failure.message() : failure.stackTrace().strip());
  }

  private static String formatState(JobStatus status) {
    return status.state() + (status.stallCause() == null ? "" : " (stalled)");
  }

  private static String formatRegions(List<JobStatus.Region> regions) {
    return formatTable(
        List.of(
            "REGION",
            "STATE",
            "ATTEMPT",
            "WORKERS",
            "STANDBY",
            "COMMIT AGE",
            "SOURCE LAG",
            "VERTICES"),
        regions.stream()
            .map(
                region ->
                    List.of(
                        region.name(),
                        region.state().name(),
                        Integer.toString(region.attempt()),
                        Integer.toString(region.workers().size()),
                        region.standbys().isEmpty() ? "-" : String.join(",", region.standbys()),
                        formatMillis(region.commitAgeMillis()),
                        formatCount(region.sourceLag()),
                        String.join(",", region.vertices()))));
  }

  private static String formatVertices(List<JobStatus.Vertex> vertices) {
    return formatTable(
        List.of(
            "VERTEX",
            "TASKS",
            "RECORDS",
            "RECORDS/S",
            "BUSY",
            "BACKPRESSURED",
            "SOURCE LAG",
            "WATERMARK LAG",
            "STATE",
            "BUFFERED"),
        vertices.stream()
            .map(
                vertex ->
                    hideOldFigures(
                        vertex.reporting(),
                        vertex.id(),
                        Integer.toString(vertex.parallelism()),
                        Long.toString(vertex.recordCount()),
                        Units.formatCount(vertex.recordsPerSecond()),
                        formatRatio(vertex.busyRatio()),
                        formatRatio(vertex.backpressuredRatio()),
                        vertex.kind() == JobPlan.VertexKind.SOURCE
                            ? formatCount(vertex.sourceLag())
                            : UNKNOWN,
                        formatMillis(vertex.watermarkLagMillis()),
                        formatBytes((double) vertex.stateBytes()),
                        formatBytes((double) vertex.bufferedBytes()))));
  }

  private static String formatEdges(JobStatus status) {
    return formatTable(
        List.of("EDGE", "TRANSPORTS", "RECORDS/S", "BYTES/S", "FULLEST CHANNEL"),
        status.edges().stream()
            .map(
                edge ->
                    hideOldFigures(
                        status.vertices().get(edge.sourceVertex()).reporting(),
                        edge.name(),
                        String.join(",", edge.transports()),
                        Units.formatCount(edge.recordsPerSecond()),
                        formatBytes(edge.bytesPerSecond()),
                        formatRatio(
                                edge.fullestChannel() == null
                                    ? 0
                                    : edge.fullestChannel().creditRatio())
                            + (edge.blocked() ? " blocked" : ""))));
  }

  private static String formatTable(List<String> header, Stream<List<String>> body) {
    List<List<String>> rows = Stream.concat(Stream.of(header), body).toList();
    String rowFormat =
        IntStream.range(0, header.size())
            .mapToObj(
                column ->
                    "%-"
                        + rows.stream()
                            .mapToInt(row -> row.get(column).length())
                            .max()
                            .orElseThrow()
                        + "s")
            .collect(Collectors.joining("  "));
    return rows.stream()
        .map(row -> rowFormat.formatted(row.toArray()).stripTrailing() + "\n")
        .collect(Collectors.joining());
  }

  /** Keeps the first two cells, and replaces the others unless they are from recent reports. */
  private static List<String> hideOldFigures(boolean reporting, String... cells) {
    return IntStream.range(0, cells.length)
        .mapToObj(index -> reporting || index < 2 ? cells[index] : UNKNOWN)
        .toList();
  }

  private static String formatQuantity(int count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }

  private static String formatRate(JobStatus status) {
    return status.reporting() ? Units.formatCount(status.recordsPerSecond()) : UNKNOWN;
  }

  private static String formatCount(@Nullable Long count) {
    return count == null ? UNKNOWN : Units.formatCount(count.doubleValue());
  }

  private static String formatMillis(@Nullable Long millis) {
    return millis == null ? UNKNOWN : Units.formatMillis(millis);
  }

  private static String formatRatio(double ratio) {
    return Math.round(ratio * 100) + "%";
  }

  private static String formatBytes(double bytes) {
    return Units.formatCount(bytes) + "B";
  }
}
