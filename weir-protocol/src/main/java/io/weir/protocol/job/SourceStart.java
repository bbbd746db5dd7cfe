package io.weir.protocol.job;

import io.weir.api.connector.SourceReader;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The resolved start of a source, stored as a {@link Retention} entry. A source that has started at
 * its earliest offsets without a rewind has none.
 *
 * @param position the text of the {@link io.weir.api.connector.StartPosition}
 * @param rewound true if a rewind has chosen {@code position}, and not the job's code
 * @param offsets by partition, or empty for the earliest ones
 * @param backlogCount the number of offsets from {@code offsets} to the log's end at the resolution
 * @param maxSkippedTime no record before {@code offsets} has a later timestamp, except in {@code
 *     outlierTimes}, or {@link #NOTHING_SKIPPED}
 * @param outlierTimes those of the skipped records that exceed the declared skew. They have an
 *     entry of their own, which releases up to 0.4.0 ignore.
 * @param exemptIds the windows that later updates have added, which withhold nothing
 */
public record SourceStart(
    String position,
    boolean rewound,
    List<Long> offsets,
    long backlogCount,
    long maxSkippedTime,
    TimeRanges outlierTimes,
    List<String> exemptIds) {
  public static final long NOTHING_SKIPPED = Long.MIN_VALUE;

  private static final String NAME = "start";
  private static final String OUTLIERS_NAME = "start-outliers";

  /** Returns a start at the earliest offsets, which withholds nothing. */
  public static SourceStart createEarliestStart(String position, boolean rewound) {
    return new SourceStart(
        position, rewound, List.of(), 0, NOTHING_SKIPPED, TimeRanges.EMPTY, List.of());
  }

  public static @Nullable SourceStart readFrom(JobPlan plan, String sourceId) {
    List<String> values = Retention.listValues(plan, sourceId, NAME);
    List<String> outliers = Retention.listValues(plan, sourceId, OUTLIERS_NAME);
    return values.isEmpty()
        ? null
        : parseValues(
            values,
            outliers.isEmpty() ? TimeRanges.EMPTY : TimeRanges.parseText(outliers.getFirst()));
  }

  /** Returns the offset of a partition that has no stored position. */
  public static long[] readOffsets(JobPlan plan, String sourceId, int partitionCount) {
    SourceStart start = readFrom(plan, sourceId);
    var offsets = new long[partitionCount];
    Arrays.setAll(
        offsets,
        partition ->
            start != null && partition < start.offsets.size()
                ? start.offsets.get(partition)
                : SourceReader.EARLIEST_OFFSET);
    return offsets;
  }

  /**
   * Returns {@code plan} with the starts that {@code resolvedPlans} have for the same logs and
   * positions, the first of them preferred. So all regions share one resolution, and an update
   * before the first checkpoint keeps it.
   *
   * @param deployed true if those plans precede the request that has made {@code plan}. Their
   *     rewinds then replace the positions in the job's code.
   */
  public static JobPlan adoptStarts(
      JobPlan plan, Collection<JobPlan> resolvedPlans, boolean deployed) {
    return plan.withVertices(
        plan.vertices().stream()
            .map(vertex -> adoptStart(plan, vertex, resolvedPlans, deployed))
            .toList());
  }

  /** Returns {@code vertex} with this start in place of any other. */
  public JobPlan.Vertex addTo(JobPlan.Vertex vertex) {
    var values =
        new ArrayList<>(
            List.of(
                position,
                Boolean.toString(rewound),
                offsets.stream().map(String::valueOf).collect(Collectors.joining(",")),
                Long.toString(backlogCount),
                Long.toString(maxSkippedTime)));
    values.addAll(exemptIds);
    JobPlan.StateSchema entry = Retention.createEntry(NAME, values);
    var states = new ArrayList<>(vertex.states());
    states.removeIf(
        state -> Retention.isEntry(state) && List.of(NAME, OUTLIERS_NAME).contains(state.name()));
    states.add(entry);
    if (!outlierTimes.isEmpty()) {
      states.add(Retention.createEntry(OUTLIERS_NAME, List.of(outlierTimes.formatText())));
    }
    return vertex.withStates(states);
  }

  /** A {@code skippedTime} of {@link #NOTHING_SKIPPED} also removes the outliers. */
  public SourceStart withWithholding(long skippedTime, List<String> windowIds) {
    TimeRanges outliers = skippedTime == NOTHING_SKIPPED ? TimeRanges.EMPTY : outlierTimes;
    return new SourceStart(
        position, rewound, offsets, backlogCount, skippedTime, outliers, windowIds);
  }

  /** Returns the times that a skipped record can have. */
  public TimeRanges computeSkippedTimes() {
    return TimeRanges.createPrefix(maxSkippedTime).addRanges(outlierTimes);
  }

  /** Returns false for the earliest offsets. */
  public boolean skipsRecords() {
    return !offsets.isEmpty() && !position.equals("earliest");
  }

  /** Returns true if a log has had records before the start, also if it has removed them since. */
  public boolean followsRecords() {
    return skipsRecords() || offsets.stream().anyMatch(offset -> offset > 0);
  }

  /** Returns a description for the user. */
  public String describeStart(String sourceId) {
    if (offsets.isEmpty()) {
      return "source %s reads each partition from its earliest offset".formatted(sourceId);
    }
    return "source %s starts at %s, %d offsets before the end of its %d partitions%s%s"
        .formatted(
            sourceId,
            position.startsWith("offsets:") ? "the given offsets" : position,
            backlogCount,
            offsets.size(),
            maxSkippedTime == NOTHING_SKIPPED
                ? ""
                : ". Windows that could contain its records up to %s are withheld"
                    .formatted(Instant.ofEpochMilli(maxSkippedTime)),
            outlierTimes.isEmpty()
                ? ""
                : ", and so are those of its skipped records that exceed %s, with times from %s to %s"
                    .formatted(
                        RuntimeParameters.MAX_SKEW,
                        Instant.ofEpochMilli(outlierTimes.ranges().getFirst().minTime()),
                        Instant.ofEpochMilli(outlierTimes.getMaxTime())));
  }

  private static JobPlan.Vertex adoptStart(
      JobPlan plan, JobPlan.Vertex vertex, Collection<JobPlan> resolvedPlans, boolean deployed) {
    SourceStart own = readFrom(plan, vertex.id());
    for (JobPlan resolved : resolvedPlans) {
      SourceStart other = readFrom(resolved, vertex.id());
      if (other != null
          && InitialIdentities.hasSameLog(plan, resolved, vertex.id())
          && ((deployed && other.rewound)
              || (own != null && own.position.equals(other.position)))) {
        // A request that continues the start may have changed what it withholds.
        return deployed && own != null && own.offsets.equals(other.offsets)
            ? vertex
            : other.addTo(vertex);
      }
    }
    return vertex;
  }

  private static SourceStart parseValues(List<String> values, TimeRanges outlierTimes) {
    return new SourceStart(
        values.get(0),
        Boolean.parseBoolean(values.get(1)),
        values.get(2).isEmpty()
            ? List.of()
            : Arrays.stream(values.get(2).split(",", -1)).map(Long::valueOf).toList(),
        Long.parseLong(values.get(3)),
        Long.parseLong(values.get(4)),
        outlierTimes,
        values.subList(5, values.size()));
  }
}
