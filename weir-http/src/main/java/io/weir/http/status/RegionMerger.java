package io.weir.http.status;

import io.weir.protocol.job.JobPlan;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds the snapshot of one more region to that of a job. */
final class RegionMerger {
  /** The job has the first of these states that one of its regions has. */
  private static final List<JobStatus.State> STATE_PRECEDENCE =
      List.of(
          JobStatus.State.RESTARTING,
          JobStatus.State.STARTING,
          JobStatus.State.RUNNING,
          JobStatus.State.STOPPED,
          JobStatus.State.CANCELLED,
          JobStatus.State.FINISHED);

  /** An unknown figure may exceed any other. */
  private static final Comparator<@Nullable Long> UNKNOWN_LAST =
      Comparator.nullsLast(Long::compare);

  private final JobStatus job;
  private final JobStatus added;

  private RegionMerger(JobStatus job, JobStatus added) {
    this.job = job;
    this.added = added;
  }

  static JobSnapshot addRegion(JobSnapshot job, JobSnapshot region) {
    return new JobSnapshot(
        new RegionMerger(job.status(), region.status()).mergeStatuses(),
        appendElements(job.tasks(), region.tasks().stream()).toList(),
        appendElements(job.checkpoints(), region.checkpoints().stream()).toList(),
        appendElements(job.counters(), region.counters().stream()).toList());
  }

  private JobStatus mergeStatuses() {
    List<JobStatus.Region> regions =
        appendElements(job.regions(), added.regions().stream().map(this::adaptRegion)).toList();
    // A record counts once, when the last copy of its source has read it.
    Collection<JobStatus.Vertex> sources =
        appendElements(job.vertices(), added.vertices().stream())
            .filter(vertex -> vertex.kind() == JobPlan.VertexKind.SOURCE)
            .collect(
                Collectors.toMap(
                    vertex -> vertex.id().substring(vertex.id().indexOf('/') + 1),
                    vertex -> vertex,
                    BinaryOperator.maxBy(
                        Comparator.comparing(JobStatus.Vertex::sourceLag, UNKNOWN_LAST))))
            .values();
    JobStatus.WatermarkHolder holder = selectWatermarkHolder();
    return new JobStatus(
        job.id(),
        job.name(),
        Collections.min(
            List.of(job.state(), added.state()),
            Comparator.comparingInt(STATE_PRECEDENCE::indexOf)),
        job.stallCause() != null || added.stallCause() == null
            ? job.stallCause()
            : prefixRegion(added.stallCause()),
        Math.max(job.attempt(), added.attempt()),
        Math.max(job.committedCheckpoint(), added.committedCheckpoint()),
        UNKNOWN_LAST.compare(job.commitAgeMillis(), added.commitAgeMillis()) > 0
            ? job.commitAgeMillis()
            : added.commitAgeMillis(),
        OutputMeter.findLongerDuration(job.outputAgeMillis(), added.outputAgeMillis()),
        OutputMeter.findLongerDuration(job.outputDelayMillis(), added.outputDelayMillis()),
        (int) regions.stream().flatMap(region -> region.workers().stream()).distinct().count(),
        job.taskCount() + added.taskCount(),
        job.reporting() && added.reporting(),
        Math.rint(sources.stream().mapToDouble(JobStatus.Vertex::recordsPerSecond).sum()),
        JobStatus.sumSourceLags(sources),
        JobStatus.WatermarkHolder.preventsWatermark(holder)
            ? null
            : findMaximum(job.watermarkLagMillis(), added.watermarkLagMillis()),
        selectBottleneck(),
        holder,
        job.parameters(),
        regions,
        appendElements(job.vertices(), added.vertices().stream().map(this::adaptVertex)).toList(),
        appendElements(job.edges(), added.edges().stream().map(this::adaptEdge)).toList(),
        appendElements(job.errors(), added.errors().stream())
            .sorted(Comparator.comparingLong(JobStatus.Failure::epochMillis).reversed())
            .toList(),
        mergeRepairs());
  }

  private JobStatus.@Nullable Bottleneck selectBottleneck() {
    JobStatus.Bottleneck found = added.bottleneck();
    return found == null
            || (job.bottleneck() != null
                && UNKNOWN_LAST.compare(job.sourceLag(), added.sourceLag()) >= 0)
        ? job.bottleneck()
        : new JobStatus.Bottleneck(
            qualifyId(found.vertex()),
            found.operatorNames(),
            found.taskIndex(),
            found.worker(),
            found.busyRatio(),
            prefixRegion(found.description()));
  }

  private JobStatus.@Nullable WatermarkHolder selectWatermarkHolder() {
    JobStatus.WatermarkHolder found = added.watermarkHolder();
    JobStatus.WatermarkHolder former = job.watermarkHolder();
    return found == null
            || (former != null && UNKNOWN_LAST.compare(former.lagMillis(), found.lagMillis()) >= 0)
        ? job.watermarkHolder()
        : new JobStatus.WatermarkHolder(
            qualifyId(found.source()),
            found.partition(),
            found.worker(),
            found.lagMillis(),
            found.silenceMillis(),
            prefixRegion(found.description()));
  }

  private List<JobStatus.Repair> mergeRepairs() {
    var merged =
        new TreeMap<JobStatus.Repair, JobStatus.Repair>(
            Comparator.comparingInt(JobStatus.Repair::id)
                .reversed()
                .thenComparing(JobStatus.Repair::command));
    appendElements(job.repairs(), added.repairs().stream())
        .forEach(repair -> merged.merge(repair, repair, JobStatus.Repair::mergeWith));
    return List.copyOf(merged.values());
  }

  private JobStatus.Region adaptRegion(JobStatus.Region region) {
    return new JobStatus.Region(
        region.name(),
        region.state(),
        region.attempt(),
        region.committedCheckpoint(),
        region.commitAgeMillis(),
        region.sourceLag(),
        region.recentFailureCount(),
        region.missingCores(),
        region.workers(),
        region.standbys(),
        region.vertices().stream().map(this::qualifyId).toList());
  }

  private JobStatus.Vertex adaptVertex(JobStatus.Vertex vertex) {
    return new JobStatus.Vertex(
        qualifyId(vertex.id()),
        vertex.kind(),
        vertex.parallelism(),
        vertex.operatorNames(),
        vertex.reporting(),
        vertex.recordCount(),
        vertex.recordsPerSecond(),
        vertex.busyRatio(),
        vertex.backpressuredRatio(),
        vertex.watermarkLagMillis(),
        vertex.sourceLag(),
        vertex.stateBytes(),
        vertex.bufferedBytes(),
        vertex.stalled());
  }

  private JobStatus.Edge adaptEdge(JobStatus.Edge edge) {
    int firstIndex = job.vertices().size();
    return new JobStatus.Edge(
        edge.name(),
        firstIndex + edge.sourceVertex(),
        firstIndex + edge.targetVertex(),
        edge.routing(),
        edge.transports(),
        edge.recordsPerSecond(),
        edge.bytesPerSecond(),
        edge.usedCreditBytes(),
        edge.creditBytes(),
        edge.blocked(),
        edge.fullestChannel());
  }

  private String qualifyId(String vertexId) {
    return job.vertices().stream().anyMatch(vertex -> vertex.id().equals(vertexId))
        ? added.regions().getFirst().name() + "/" + vertexId
        : vertexId;
  }

  private String prefixRegion(String text) {
    return "region " + added.regions().getFirst().name() + ": " + text;
  }

  private static @Nullable Long findMaximum(@Nullable Long first, @Nullable Long second) {
    return first == null || (second != null && second > first) ? second : first;
  }

  private static <T> Stream<T> appendElements(List<T> first, Stream<T> second) {
    return Stream.concat(first.stream(), second);
  }
}
