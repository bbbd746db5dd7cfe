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
import java.util.Arrays;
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
  record State(
      List<VersionGap> gaps,
      List<LostVersions.Entry> lostVersions,
      List<UncomparedRange> uncomparedRanges) {}

  /**
   * The versions before {@code endOffset} were too many to compare with the log after a gap, so any
   * of them may be lost for the lookups from {@code firstTime} on.
   */
  record UncomparedRange(int origin, long endOffset, long firstTime) {
    boolean containsVersion(Version version, long time) {
      return version.origin == origin
          && version.offset < endOffset
          && !version.isDeletion()
          && time >= firstTime;
    }
  }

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
  private final LostVersions lostVersions = new LostVersions();
  private final Set<UncomparedRange> uncomparedRanges = new LinkedHashSet<>();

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
    State restored = readState(context.restored());
    addGaps(restored.gaps());
    restored.lostVersions().stream()
        .filter(entry -> sourceIds.containsKey(Origins.getSourceCode(entry.origin())))
        .forEach(lostVersions::addEntry);
    restored.uncomparedRanges().stream()
        .filter(range -> sourceIds.containsKey(Origins.getSourceCode(range.origin())))
        .forEach(uncomparedRanges::add);
  }

  static void copySection(RestoredState restored, SnapshotWriter snapshot) {
    snapshot.putSection(SECTION, State.class, readState(restored));
  }

  /** Takes those {@code announced} gaps that belong to this join's versions. */
  void addGaps(List<VersionGap> announced) {
    for (VersionGap gap : announced) {
      if (sourceIds.get(Origins.getSourceCode(gap.origin())) instanceof String sourceId) {
        if (gap.retained().truncated() && !indirectSourceIds.contains(sourceId)) {
          uncomparedRanges.add(
              new UncomparedRange(gap.origin(), gap.retained().startOffset(), gap.firstTime()));
        }
        gaps.add(
            indirectSourceIds.contains(sourceId) ? gap.withRetained(RetainedOffsets.UNKNOWN) : gap);
      }
    }
    updateEndTimes();
  }

  /** Returns false if {@link #checkLookup} accepts a lookup at {@code time} with that result. */
  boolean needsCheck(long time, @Nullable Object value) {
    return !lostVersions.isEmpty() || !uncomparedRanges.isEmpty() || isBeforeEndTime(time, value);
  }

  private boolean isBeforeEndTime(long time, @Nullable Object value) {
    return time < endTime && (value == null || time < valueEndTime);
  }

  /** Throws an IllegalStateException if a missing record can be the version of {@code key}. */
  void checkLookup(StateKey key, long time, @Nullable Object value) {
    if (!isBeforeEndTime(time, value) && !lostVersions.hasKey(key) && uncomparedRanges.isEmpty()) {
      return;
    }
    VersionHistory.Neighbors neighbors = versions.findNeighbors(key, time);
    if (lostVersions.checkVersion(key, time, neighbors.current())) {
      throw new IllegalStateException(
          "the record's version at time=%s is unknown: the log of the versions no longer has key=%s in the version that the join has. Either its tombstone has expired unread, or a filtered or rejected record has replaced it, and compaction has removed unread records. Other keys may be affected too. Write the records and tombstones of that period again, or the join keeps their older versions. Then run `weir job update %s %s`"
              .formatted(
                  Instant.ofEpochMilli(time),
                  Codecs.forType(keyType)
                      .fromBytes(
                          Arrays.copyOfRange(key.array, key.offset, key.offset + key.length)),
                  jobName,
                  UpdateCheck.MISSING_VERSIONS.formatOption(joinId)));
    }
    for (UncomparedRange range : uncomparedRanges) {
      if (neighbors.current() instanceof Version current && range.containsVersion(current, time)) {
        throw new IllegalStateException(
            "the record's version at time=%s is unknown: compaction has removed unread records of source=%s partition=%d, and its versions before offset=%d are too many to check that none of those records has replaced or deleted them. To join with the versions that the join has, run `weir job update %s %s`. To prevent this, keep the versions for longer than the job stops or lags: in a compacted Kafka topic, with min.compaction.lag.ms"
                .formatted(
                    Instant.ofEpochMilli(time),
                    sourceIds.get(Origins.getSourceCode(range.origin())),
                    Origins.getPartition(range.origin()),
                    OrderedOffsets.getLogOffset(range.endOffset()),
                    jobName,
                    UpdateCheck.MISSING_VERSIONS.formatOption(joinId)));
      }
    }
    for (VersionGap gap : gaps) {
      if (mayHideVersion(gap, key, time, neighbors.current())) {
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
   * Finds the {@link LostVersions} of the gaps before {@code versionTime}. A source's time passes a
   * gap only after all records up to its end.
   */
  void checkKeys(long versionTime) {
    if (versionTime <= keyCheckTime) {
      return;
    }
    List<VersionGap> dueGaps =
        gaps.stream()
            .filter(gap -> awaitsComparison(gap) && gap.firstTime() < versionTime)
            .toList();
    versions.visitHistories(history -> lostVersions.compareVersions(history, dueGaps));
    dueGaps.forEach(gaps::remove);
    addGaps(
        dueGaps.stream()
            .map(
                gap -> {
                  long startOffset = gap.retained().startOffset();
                  return gap.withRetained(
                      new RetainedOffsets(startOffset, startOffset, false, List.of()));
                })
            .toList());
  }

  /** No later lookup is for a time below {@code minLookupTime}. */
  void writeSnapshot(SnapshotWriter snapshot, long minLookupTime) {
    if (gaps.removeIf(gap -> gap.endTime() <= minLookupTime && !awaitsComparison(gap))) {
      updateEndTimes();
    }
    lostVersions.pruneEntries(minLookupTime);
    if (!gaps.isEmpty() || !lostVersions.isEmpty() || !uncomparedRanges.isEmpty()) {
      snapshot.putSection(
          SECTION,
          State.class,
          new State(List.copyOf(gaps), lostVersions.listEntries(), List.copyOf(uncomparedRanges)));
    }
  }

  /** Returns true if compaction can have removed a record of {@code gap} for {@code version}. */
  static boolean mayBeReplacement(VersionGap gap, @Nullable Version version) {
    return version != null
        && version.origin == gap.origin()
        && version.offset < gap.uniqueEndOffset();
  }

  /**
   * Returns true if a record of {@code gap} can follow {@code current} up to {@code time}, and the
   * log has a trace of its replacement.
   */
  private boolean mayHideVersion(
      VersionGap gap, StateKey key, long time, @Nullable Version current) {
    boolean samePartition = current != null && current.origin == gap.origin();
    if (time < gap.firstTime()
        || time >= gap.endTime()
        || (current != null
            && (samePartition
                ? current.offset > gap.lastOffset()
                : current.logTime > gap.lastTime()))) {
      return false;
    }
    Version next = versions.findNextVersion(key, gap.origin(), time);
    if (current != null && samePartition && isRetained(gap, current)) {
      // Compaction would have removed it with a later record of its own key in the log.
      return mayBeReplacement(gap, next);
    }
    // The replacement is missing too, like an expired tombstone, or a running cleaner has read it.
    return (time < gap.lastTime() && (current == null || samePartition))
        || (next != null && next.logTime <= gap.endTime());
  }

  /** A version that the log has lost counts too if {@link #checkKeys} has examined it. */
  private static boolean isRetained(VersionGap gap, Version version) {
    return version.offset >= gap.intactOffset()
        || (!version.isDeletion() && version.offset >= gap.retained().startOffset());
  }

  private static boolean awaitsComparison(VersionGap gap) {
    return gap.retained().startOffset() < gap.retained().endOffset();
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
                0,
                Times.UNKNOWN,
                Times.END,
                Times.END,
                RetainedOffsets.UNKNOWN));
      }
    }
  }

  private void updateEndTimes() {
    versions.setKeepsDeletions(!gaps.isEmpty());
    keyCheckTime =
        gaps.stream()
            .filter(MissingVersions::awaitsComparison)
            .mapToLong(VersionGap::firstTime)
            .reduce(Times.END, Math::min);
    endTime = gaps.stream().mapToLong(VersionGap::endTime).reduce(Times.UNKNOWN, Math::max);
    valueEndTime =
        gaps.stream()
            .filter(
                gap ->
                    gap.intactOffset() > 0
                        || gap.uniqueEndOffset() > 0
                        || gap.endTime() != Times.END)
            .mapToLong(VersionGap::endTime)
            .reduce(Times.UNKNOWN, Math::max);
  }

  private static State readState(RestoredState restored) {
    List<State> states =
        restored.readSections(SECTION, State.class).stream()
            .map(RestoredState.Section::value)
            .toList();
    return new State(
        states.stream().flatMap(state -> state.gaps().stream()).toList(),
        states.stream().flatMap(state -> state.lostVersions().stream()).toList(),
        states.stream().flatMap(state -> state.uncomparedRanges().stream()).toList());
  }
}
