package io.weir.runtime.operator.join;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.RetainedOffsets;
import io.weir.api.graph.Input;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.codec.Codecs;
import io.weir.protocol.job.SourceStart;
import io.weir.protocol.update.UpdateCheck;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.plan.UpstreamSources;
import io.weir.runtime.record.OrderedOffsets;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Times;
import io.weir.runtime.record.VersionGap;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.StateKey;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fails a lookup whose version the log may have removed before the job read it. See
 * journal/missing-versions.md.
 */
final class MissingVersions {
  private static final String SECTION = "missing-versions";

  /** The stored form. */
  record State(List<VersionGap> gaps) {}

  private final String joinId;
  private final String jobName;
  private final VersionTable versions;
  private final Class<?> keyType;

  /** By their code, the sources of the versions. It is empty if the user accepts their gaps. */
  private final Map<Integer, String> sourceIds = new HashMap<>();

  /**
   * The sources whose records pass a keyed operator. That can hold them until the source's time has
   * passed a gap, so the join cannot compare its versions with the log before the lookups.
   */
  private final Set<String> indirectSourceIds = new HashSet<>();

  private final Set<VersionGap> gaps = new LinkedHashSet<>();

  /** No gap affects a lookup from this time on. */
  private long endTime = Times.UNKNOWN;

  /** No gap affects a lookup from this time on that finds a value. */
  private long valueEndTime = Times.UNKNOWN;

  /** The versions' time after which a gap has retained offsets to compare. */
  private long keyCheckTime = Times.END;

  /** {@code isNew} is true for a join without restored state, as after a rewind. */
  MissingVersions(OperatorContext context, Node join, VersionTable versions, boolean isNew) {
    this.joinId = join.name();
    this.jobName = context.deployment().job().name();
    this.versions = versions;
    this.keyType = requireNonNull(join.inputs().getFirst().key()).type();
    if (!UpdateCheck.MISSING_VERSIONS.isDisabled(context.deployment().job().parameters(), joinId)) {
      for (Node source : UpstreamSources.listTimeSources(join, 1)) {
        sourceIds.put(Origins.computeSourceCode(source.name()), source.name());
        if (isNew
            && SourceStart.readFrom(context.deployment().plan(), source.name())
                instanceof SourceStart start
            && start.rewound()
            && !start.skipsRecords()) {
          addRetentionGaps(source.name(), start.offsets());
        }
      }
    }
    for (Node node : UpstreamSources.listOperators(join, 1, (_, _) -> true)) {
      if (!(node.operation() instanceof Operation.Stateless)) {
        for (Input input : node.inputs()) {
          indirectSourceIds.addAll(
              UpstreamSources.collectNames(UpstreamSources.listTimeSources(node, input.port())));
        }
      }
    }
    addGaps(readGaps(context.restored()));
  }

  static void copySection(RestoredState restored, SnapshotWriter snapshot) {
    snapshot.putSection(SECTION, State.class, new State(readGaps(restored)));
  }

  /** Takes those {@code announced} gaps that belong to this join's versions. */
  void addGaps(List<VersionGap> announced) {
    for (VersionGap gap : announced) {
      if (sourceIds.get(Origins.getSourceCode(gap.origin())) instanceof String sourceId) {
        gaps.add(
            indirectSourceIds.contains(sourceId) ? gap.withRetained(RetainedOffsets.UNKNOWN) : gap);
      }
    }
    updateEndTimes();
  }

  /** Returns false if {@link #checkLookup} accepts a lookup at {@code time} with that result. */
  boolean needsCheck(long time, @Nullable Object value) {
    return time < endTime && (value == null || time < valueEndTime);
  }

  /** Throws an IllegalStateException if a missing record can be the version of {@code key}. */
  void checkLookup(StateKey key, long time) {
    VersionHistory.Neighbors neighbors = versions.findNeighbors(key, time);
    for (VersionGap gap : gaps) {
      if (mayHideVersion(gap, time, neighbors.current(), neighbors.next())) {
        throw new IllegalStateException(
            "the record's version at time=%s is unknown: compaction or retention has removed unread records from offset=%d to offset=%d of source=%s partition=%d. To join such records with the versions that remain, run `weir job update %s %s`. To prevent this, keep the versions for longer than the job stops, lags or rewinds: in a compacted Kafka topic, with min.compaction.lag.ms"
                .formatted(
                    Instant.ofEpochMilli(time),
                    OrderedOffsets.getLogOffset(gap.firstOffset()),
                    OrderedOffsets.getLogOffset(gap.lastOffset()),
                    sourceIds.get(Origins.getSourceCode(gap.origin())),
                    Origins.getPartition(gap.origin()),
                    jobName,
                    UpdateCheck.MISSING_VERSIONS.formatOption(joinId)));
      }
    }
  }

  /**
   * Throws an IllegalStateException if the join has a version that the log has lost, and not its
   * replacement, in a gap before {@code versionTime}. A source's time passes a gap only after all
   * records up to its end.
   */
  void checkKeys(long versionTime) {
    if (versionTime <= keyCheckTime) {
      return;
    }
    List<VersionGap> dueGaps =
        gaps.stream()
            .filter(gap -> awaitsComparison(gap) && gap.firstTime() < versionTime)
            .toList();
    StateKey key =
        versions.findKey(history -> dueGaps.stream().anyMatch(gap -> lacksVersion(gap, history)));
    if (key != null) {
      throw new IllegalStateException(
          "the log of the versions no longer has key=%s in the version that the join has, and the join got no later one. Either its tombstone has expired unread, or a filtered or rejected record has replaced it, and compaction has removed unread records in between. Other keys may be affected too. Write the records and tombstones of that period again, or the join keeps their older versions. Then run `weir job update %s %s`"
              .formatted(
                  Codecs.forType(keyType).fromBytes(key.array),
                  jobName,
                  UpdateCheck.MISSING_VERSIONS.formatOption(joinId)));
    }
    dueGaps.forEach(gaps::remove);
    addGaps(
        dueGaps.stream()
            .map(
                gap ->
                    gap.withRetained(new RetainedOffsets(gap.retained().startOffset(), List.of())))
            .toList());
  }

  /** No later lookup is for a time below {@code minLookupTime}. */
  void writeSnapshot(SnapshotWriter snapshot, long minLookupTime) {
    if (gaps.removeIf(gap -> gap.endTime() <= minLookupTime && !awaitsComparison(gap))) {
      updateEndTimes();
    }
    if (!gaps.isEmpty()) {
      snapshot.putSection(SECTION, State.class, new State(List.copyOf(gaps)));
    }
  }

  /**
   * A missing version was replaced either by a record that is missing too, such as an expired
   * tombstone, or by the key's {@code next} version. That also removes the {@code current} one.
   */
  private static boolean mayHideVersion(
      VersionGap gap, long time, @Nullable Version current, @Nullable Version next) {
    boolean samePartition = current != null && current.origin == gap.origin();
    if (time < gap.firstTime()
        || (current != null && samePartition && current.offset >= gap.intactOffset())) {
      return false;
    }
    // checkKeys has found such a version in the log.
    if (current != null
        && samePartition
        && !current.isDeletion()
        && current.offset >= gap.retained().startOffset()
        && (next == null || next.logTime > gap.endTime())) {
      return false;
    }
    return (time < gap.lastTime() && (current == null || samePartition))
        || (next != null && next.origin == gap.origin() && next.logTime <= gap.endTime());
  }

  private static boolean awaitsComparison(VersionGap gap) {
    return !gap.retained().boundaries().isEmpty();
  }

  private static boolean lacksVersion(VersionGap gap, VersionHistory history) {
    return history.findNeighbors(gap.endTime()).current() instanceof Version version
        && version.origin == gap.origin()
        && !version.isDeletion()
        && gap.retained().lacksOffset(version.offset);
  }

  /** The job may have had a version of any key that the log has lost at {@code startOffsets}. */
  private void addRetentionGaps(String sourceId, List<Long> startOffsets) {
    for (int partition = 0; partition < startOffsets.size(); partition++) {
      if (startOffsets.get(partition) > 0) {
        int origin = Origins.createOrigin(Origins.computeSourceCode(sourceId), partition);
        long lastOffset = startOffsets.get(partition) - 1;
        gaps.add(
            new VersionGap(
                origin,
                0,
                lastOffset,
                0,
                Times.UNKNOWN,
                Times.END,
                Times.END,
                RetainedOffsets.UNKNOWN));
      }
    }
  }

  private void updateEndTimes() {
    keyCheckTime =
        gaps.stream()
            .filter(MissingVersions::awaitsComparison)
            .mapToLong(VersionGap::firstTime)
            .reduce(Times.END, Math::min);
    endTime = gaps.stream().mapToLong(VersionGap::endTime).reduce(Times.UNKNOWN, Math::max);
    valueEndTime =
        gaps.stream()
            .filter(gap -> gap.intactOffset() > 0 || gap.endTime() != Times.END)
            .mapToLong(VersionGap::endTime)
            .reduce(Times.UNKNOWN, Math::max);
  }

  private static List<VersionGap> readGaps(RestoredState restored) {
    return restored.readSections(SECTION, State.class).stream()
        .flatMap(section -> section.value().gaps().stream())
        .toList();
  }
}
