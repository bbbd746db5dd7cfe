package io.weir.runtime.plan;

import static io.weir.protocol.job.SourceStart.NOTHING_SKIPPED;

import io.weir.api.EventTime;
import io.weir.api.RejectedRecord;
import io.weir.api.connector.OffsetRange;
import io.weir.api.connector.StartPosition;
import io.weir.api.graph.Input;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.SourceStart;
import io.weir.protocol.job.TimeRanges;
import io.weir.protocol.update.UpdateCheck;
import io.weir.protocol.update.UpdateRefusals;
import io.weir.runtime.record.Times;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the start of each source that has no position yet, and continues the others. Blocks. */
final class StartPlanner {
  /** The sources with a declared skew share it, so that planning stays far below its timeout. */
  private static final Duration OUTLIER_SCAN_TIMEOUT = Duration.ofSeconds(5);

  private final PhysicalGraph graph;
  private final Map<String, String> parameters;
  private final @Nullable JobPlan previous;
  private final UpdateRefusals refusals;

  /** Those of all regions, so that each copy of a source gets the same start. */
  private final List<Node> jobNodes;

  StartPlanner(
      PhysicalGraph graph,
      Map<String, String> parameters,
      @Nullable JobPlan previous,
      UpdateRefusals refusals) {
    this.graph = graph;
    this.parameters = parameters;
    this.previous = previous;
    this.refusals = refusals;
    jobNodes =
        graph.listRegionGraphs().stream()
            .flatMap(region -> region.getLogicalGraph().nodes().stream())
            .toList();
  }

  JobPlan addStarts(JobPlan plan) throws IOException {
    var vertices = new ArrayList<>(plan.vertices());
    for (int index = 0; index < vertices.size(); index++) {
      Node head = graph.getVertices().get(index).head();
      if (head.operation() instanceof Operation.Read<?> read) {
        SourceStart start =
            previous != null && previous.findVertex(head.name()) >= 0
                ? continueStart(head.name(), previous)
                : resolveStart(head.name(), read);
        if (start != null) {
          vertices.set(index, start.addTo(vertices.get(index)));
        }
      }
    }
    return plan.withVertices(vertices);
  }

  /** A window that is added to a running source has its own check for missing records. */
  private @Nullable SourceStart continueStart(String sourceId, JobPlan earlier) {
    SourceStart start = SourceStart.readFrom(earlier, sourceId);
    if (start == null) {
      return null;
    }
    List<String> windowIds = listWindowsBehind(sourceId).map(Node::name).distinct().toList();
    List<String> exemptIds =
        windowIds.stream()
            .filter(id -> start.exemptIds().contains(id) || earlier.findOperator(id) == null)
            .toList();
    return start.withWithholding(
        acceptsPartialWindows(sourceId) ? NOTHING_SKIPPED : start.maxSkippedTime(), exemptIds);
  }

  private <T> @Nullable SourceStart resolveStart(String sourceId, Operation.Read<T> read)
      throws IOException {
    String rewindText = parameters.get(RuntimeParameters.REWIND_POSITION);
    boolean rewinds = rewindText != null;
    StartPosition position =
        rewindText != null ? StartPosition.parseText(rewindText) : read.source().getStartPosition();
    if (!rewinds && position instanceof StartPosition.Earliest) {
      return null;
    }
    if (feedsVersions(sourceId)) {
      if (rewinds) {
        return rewindVersions(sourceId, read, position);
      }
      if (feedsSink(sourceId)) {
        throw new IllegalArgumentException(
            "source %s cannot start at %s, since a join needs its versions from the earliest offset and a sink takes its records too: read the versions with a second source"
                .formatted(sourceId, position.formatText()));
      }
      return SourceStart.createEarliestStart(position.formatText(), false);
    }
    return resolvePosition(sourceId, read, position, rewinds);
  }

  /**
   * Moves a source of versions to its earliest offsets. Retention may have cut the windows there,
   * and a join would lack those that are withheld.
   */
  private <T> SourceStart rewindVersions(
      String sourceId, Operation.Read<T> read, StartPosition position) throws IOException {
    SourceStart start = resolvePosition(sourceId, read, StartPosition.earliest(), true);
    if (start.offsets().stream().allMatch(offset -> offset == 0)) {
      return SourceStart.createEarliestStart(position.formatText(), true);
    }
    if (start.maxSkippedTime() != NOTHING_SKIPPED) {
      jobNodes.stream()
          .filter(node -> node.operation() instanceof Operation.TemporalJoin)
          .filter(join -> takesWindowsOf(join, sourceId))
          .forEach(
              join ->
                  refusals.addFailure(
                      UpdateCheck.MISSING_VERSIONS,
                      join.name(),
                      "join %s needs its versions from the earliest offset of source %s, and would lack those of the windows that retention has cut"
                          .formatted(join.name(), sourceId)));
    }
    return start;
  }

  private static boolean takesWindowsOf(Node join, String sourceId) {
    return UpstreamSources.listOperators(join, 1, (_, _) -> true).stream()
        .filter(node -> IncompleteWindows.findWindows(node) != null)
        .anyMatch(window -> findMaxMissingTime(window, sourceId) != NOTHING_SKIPPED);
  }

  private <T> SourceStart resolvePosition(
      String sourceId, Operation.Read<T> read, StartPosition position, boolean rewinds)
      throws IOException {
    List<OffsetRange> ranges;
    try {
      ranges = read.source().fetchStartRanges(position);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "source %s cannot start there: %s".formatted(sourceId, exception.getMessage()),
          exception);
    }
    List<Long> offsets = ranges.stream().map(OffsetRange::startOffset).toList();
    long maxSkippedTime =
        offsets.isEmpty() ? NOTHING_SKIPPED : fetchMaxSkippedTime(sourceId, read, offsets);
    return new SourceStart(
        position.formatText(),
        rewinds,
        offsets,
        ranges.stream().mapToLong(range -> range.endOffset() - range.startOffset()).sum(),
        maxSkippedTime,
        fetchOutlierTimes(sourceId, read, offsets, maxSkippedTime),
        List.of());
  }

  private <T> long fetchMaxSkippedTime(String sourceId, Operation.Read<T> read, List<Long> offsets)
      throws IOException {
    if (listWindowsBehind(sourceId).findAny().isEmpty() || acceptsPartialWindows(sourceId)) {
      return NOTHING_SKIPPED;
    }
    EventTime<T> eventTime = read.eventTime();
    Long declaredSkew =
        RuntimeParameters.readMillisBySource(parameters, RuntimeParameters.MAX_SKEW).get(sourceId);
    boolean readsValues = eventTime.logTimeFromValues() && declaredSkew == null;
    long logTime =
        read.source()
            .fetchMaxSkippedTime(
                offsets,
                readsValues ? eventTime.timestampFunction() : null,
                eventTime.latenessMillis());
    if (logTime == NOTHING_SKIPPED) {
      return logTime;
    }
    if (logTime == Times.END) {
      refusals.addFailure(
          UpdateCheck.SKIPPED_RECORDS,
          sourceId,
          (readsValues
                  ? "the records before the start of source %1$s are too many to read, or one fails its decoder or is dated in the future, so the windows that lack them are unknown: declare how far a record's time can be ahead of its timestamp in the log, with --param %2$s=%1$s:MILLISECONDS"
                  : "a record before the start of source %1$s has an unknown time, or one in the future, so the windows that lack it are unknown: choose another start")
              .formatted(sourceId, RuntimeParameters.MAX_SKEW));
    }
    listWindowsBehind(sourceId)
        .filter(window -> findMaxMissingTime(window, sourceId) == Times.END)
        .forEach(
            window ->
                refusals.addFailure(
                    UpdateCheck.SKIPPED_RECORDS,
                    sourceId,
                    "any window of operator %s could lack a session that began before the start of source %s: start at the earliest offset"
                        .formatted(window.name(), sourceId)));
    return Times.addMillis(
        logTime,
        eventTime.logTimeFromValues()
            ? Objects.requireNonNullElse(declaredSkew, 0L)
            : eventTime.maxSkewMillis());
  }

  /** Returns the times of the skipped records that exceed the source's declared skew. */
  private <T> TimeRanges fetchOutlierTimes(
      String sourceId, Operation.Read<T> read, List<Long> offsets, long maxSkippedTime)
      throws IOException {
    Map<String, Long> declaredSkews =
        RuntimeParameters.readMillisBySource(parameters, RuntimeParameters.MAX_SKEW);
    if (maxSkippedTime == NOTHING_SKIPPED
        || !read.eventTime().logTimeFromValues()
        || !declaredSkews.containsKey(sourceId)) {
      return TimeRanges.EMPTY;
    }
    var outliers = new OutlierTimes(maxSkippedTime);
    read.source()
        .scanSkippedTimes(
            offsets,
            Objects.requireNonNull(read.eventTime().timestampFunction()),
            OUTLIER_SCAN_TIMEOUT.dividedBy(declaredSkews.size()),
            outliers::addTime);
    return outliers.mergeRanges();
  }

  private boolean acceptsPartialWindows(String sourceId) {
    return UpdateCheck.SKIPPED_RECORDS.isDisabled(parameters, sourceId);
  }

  private Stream<Node> listWindowsBehind(String sourceId) {
    return jobNodes.stream()
        .filter(node -> IncompleteWindows.findWindows(node) != null)
        .filter(node -> findMaxMissingTime(node, sourceId) != NOTHING_SKIPPED);
  }

  /**
   * Assumes that only {@code sourceId} skips records, that they end at the time 0, and that aligned
   * windows have 1 ms.
   */
  private static long findMaxMissingTime(Node window, String sourceId) {
    return IncompleteWindows.findMaxMissingTime(
        window,
        (_, _) -> WindowBounds.createTumblingBounds(1),
        source -> source.name().equals(sourceId) ? 0 : NOTHING_SKIPPED);
  }

  private boolean feedsVersions(String sourceId) {
    return jobNodes.stream()
        .filter(node -> node.operation() instanceof Operation.TemporalJoin)
        .flatMap(join -> UpstreamSources.listTimeSources(join, 1).stream())
        .anyMatch(source -> source.name().equals(sourceId));
  }

  /** Returns true if its accepted records reach a sink other than as versions. */
  private boolean feedsSink(String sourceId) {
    for (Node sink : jobNodes) {
      if (sink.operation() instanceof Operation.Write) {
        var consumers = new ArrayList<>(List.of(sink));
        consumers.addAll(UpstreamSources.listOperators(sink, 0, StartPlanner::carriesRecords));
        for (Node consumer : consumers) {
          if (consumer.inputs().stream()
              .filter(input -> carriesRecords(consumer, input))
              .anyMatch(input -> input.output().node().name().equals(sourceId))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static boolean carriesRecords(Node consumer, Input input) {
    return !UpstreamSources.isVersionInput(consumer, input)
        && !RejectedRecord.TAG.equals(input.output().tag());
  }
}
