package io.weir.runtime.operator.source;

import io.weir.api.connector.SourceReader;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.SharedPosition;
import io.weir.protocol.job.SourceDirective;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.StoredPositions;
import io.weir.state.TaskSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a source task consistent with the copies of its source in other regions. */
public final class SharedSource implements LimitedReader.Limits {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedSource.class);
  private static final String SECTION = "partition-starts";

  /** The leader repeats the limits of a cut. Without it, the task resumes reading. */
  private static final long LIMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** How long a snapshot waits for the records below new limits, to save the cut another round. */
  private static final long APPROACH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The stored form of a partition that was discovered after the source's start. */
  record Start(int partition, long logTime, boolean agreed) {}

  record State(List<Start> starts) {}

  final LimitedReader reader;

  private final OperatorContext context;
  private final List<SourcePartition> partitions;
  private final Map<Integer, Start> starts = new TreeMap<>();
  private final Set<Integer> proposedPartitions = new HashSet<>();
  private int registeredCount;
  private int snapshotPartitionCount;
  private @Nullable Map<Integer, Long> offsetLimits;
  private final Map<Integer, Long> endOffsets = new TreeMap<>();
  private long directiveCount;
  private long approachDeadlineNanos;

  SharedSource(
      OperatorContext context,
      Supplier<SourceReader<Object>> readerFactory,
      List<SourcePartition> partitions) {
    this.context = context;
    this.partitions = partitions;

    reader = new LimitedReader(readerFactory, partitions, this);
  }

  /** Returns the positions in {@code snapshot} if it is that of a shared source. */
  public static List<SharedPosition> readPositions(Deployment deployment, TaskSnapshot snapshot) {
    String id = deployment.plan().vertices().get(snapshot.vertexIndex()).id();
    if (!deployment.job().region().sharedSourceIds().contains(id)) {
      return List.of();
    }
    var state = new RestoredState(List.of(snapshot), false);
    Map<Integer, Start> starts = readStarts(state);
    Map<Integer, Long> heldOffsets = StoredTimeJumps.readFirstHeldOffsets(state);

    var result = new ArrayList<SharedPosition>();
    StoredPositions source =
        state.readSections(StoredPositions.SECTION, StoredPositions.class).getFirst().value();
    for (StoredPositions.Position position : source.positions()) {
      Start start =
          starts.getOrDefault(
              position.partition(), new Start(position.partition(), Times.UNKNOWN, true));
      SharedPosition.Phase unfinished =
          start.agreed() ? SharedPosition.Phase.READING : SharedPosition.Phase.PROPOSED;
      result.add(
          new SharedPosition(
              id,
              position.partition(),
              position.finished() ? SharedPosition.Phase.FINISHED : unfinished,
              position.nextOffset(),
              Math.min(
                  position.nextOffset(),
                  heldOffsets.getOrDefault(position.partition(), Long.MAX_VALUE)),
              start.logTime(),
              position.logTime(),
              source.time()));
    }
    return result;
  }

  @Override
  public boolean hasLimits() {
    return offsetLimits != null || !proposedPartitions.isEmpty();
  }

  @Override
  public Map<Integer, Long> getEndOffsets() {
    return endOffsets;
  }

  @Override
  public long getLimit(int partition) {
    if (proposedPartitions.contains(partition)) {
      return Long.MIN_VALUE;
    }
    return offsetLimits == null
        ? Long.MAX_VALUE
        : offsetLimits.getOrDefault(partition, Long.MIN_VALUE);
  }

  /** Returns true while a snapshot should wait until the task has read up to a cut's offsets. */
  boolean isApproachingLimits() {
    return offsetLimits != null
        && context.scheduler().getNanoTime() - approachDeadlineNanos < 0
        && !reader.areAllAtLimits();
  }

  /**
   * Throws if a release up to 0.3.0 wrote the base, and another copy may be ahead of it. That copy
   * has then decided jumps by other rules, or by the wall clock.
   */
  void checkEqualJumpRules() {
    if (hasUnequalOffsets()
        && !allowsUnequalOffsets()
        && ImposedTimes.isMissingIn(context.restored())) {
      throw new IllegalStateException(
          "the regions that share source %s were not stopped at a cut by the earlier release, whose decisions on time jumps this one cannot repeat. Between their offsets, they could accept different records. Submit a savepoint of a cut, or accept that with job update --allow-unequal-offsets"
              .formatted(context.vertex().id()));
    }
  }

  /**
   * Takes the task's first partitions, of which the restored state has {@code storedPartitions}.
   */
  void restoreStarts(Set<Integer> storedPartitions) {
    Map<Integer, Start> stored = readStarts(context.restored());
    boolean isNewSource = context.restored().getSnapshots().isEmpty();
    for (SourcePartition partition : partitions) {
      Start start = stored.get(partition.index);
      if (start != null && start.agreed()) {
        starts.put(partition.index, start);
      } else if (start != null || !(isNewSource || storedPartitions.contains(partition.index))) {
        proposeStart(partition);
      }
    }
    registeredCount = partitions.size();
    logUnequalOffsets();
  }

  /** Takes the partitions that the task has added since the last call. */
  void registerPartitions() {
    partitions.subList(registeredCount, partitions.size()).forEach(this::proposeStart);
    registeredCount = partitions.size();
  }

  /** Returns true if no snapshot has the latest proposed start time. */
  boolean needsSnapshot() {
    return snapshotPartitionCount < registeredCount;
  }

  void writeSnapshot(SnapshotWriter snapshot) {
    snapshotPartitionCount = registeredCount;
    if (!starts.isEmpty()) {
      snapshot.putSection(SECTION, State.class, new State(List.copyOf(starts.values())));
    }
  }

  void applyDirective(SourceDirective directive) throws IOException {
    var committedOffsets = new TreeMap<Integer, Long>();
    for (SourcePartition partition : partitions) {
      Long time = directive.startTimes().get(partition.index);
      if (time != null && proposedPartitions.remove(partition.index)) {
        adoptStart(partition, time);
      }
      Long endOffset = directive.endOffsets().get(partition.index);
      if (partition.finished) {
        endOffsets.remove(partition.index);
      } else if (endOffset != null) {
        endOffsets.put(partition.index, endOffset);
      }
      Long offset = directive.committedOffsets().get(partition.index);
      if (offset != null) {
        committedOffsets.put(partition.index, offset);
      }
    }
    if (!committedOffsets.isEmpty()) {
      reader.acknowledgeOffsets(committedOffsets);
    }
    if (directive.offsetLimits() != null && !directive.offsetLimits().equals(offsetLimits)) {
      approachDeadlineNanos = context.scheduler().getNanoTime() + APPROACH_TIMEOUT_NANOS;
      context.scheduler().scheduleAction(APPROACH_TIMEOUT_NANOS, context.wakeUp());
    }
    offsetLimits = directive.offsetLimits();
    long expectedCount = ++directiveCount;
    if (offsetLimits != null) {
      context
          .scheduler()
          .scheduleAction(
              LIMIT_TIMEOUT_NANOS,
              () ->
                  context
                      .taskExecutor()
                      .execute(
                          () ->
                              offsetLimits =
                                  directiveCount == expectedCount ? null : offsetLimits));
    }
  }

  /**
   * Between the offsets that the regions log, records get the old code in one and the new in
   * another.
   */
  private void logUnequalOffsets() {
    JobSpec job = context.deployment().job();
    if (hasUnequalOffsets() && allowsUnequalOffsets()) {
      LOGGER.warn(
          "job={} region={} runs its present code from these offsets of source={}: {}",
          job.name(),
          job.region().name(),
          context.vertex().id(),
          partitions.stream()
              .map(partition -> partition.index + "=" + partition.nextOffset)
              .toList());
    }
  }

  private boolean hasUnequalOffsets() {
    Deployment.Base base = context.deployment().base();
    return base != null && base.unequalOffsets();
  }

  private boolean allowsUnequalOffsets() {
    return "true"
        .equals(
            context.deployment().job().parameters().get(RuntimeParameters.ALLOW_UNEQUAL_OFFSETS));
  }

  private void proposeStart(SourcePartition partition) {
    starts.put(partition.index, new Start(partition.index, partition.logTime, false));
    proposedPartitions.add(partition.index);
  }

  private void adoptStart(SourcePartition partition, long logTime) throws IOException {
    starts.put(partition.index, new Start(partition.index, logTime, true));
    partition.logTime = logTime;
    partition.markImposedTime();
    if (logTime == Times.END && !partition.finished) {
      // The input had ended in another region before the partition appeared.
      partition.finished = true;
      reader.replaceReader();
    }
  }

  private static Map<Integer, Start> readStarts(RestoredState state) {
    return state.readSections(SECTION, State.class).stream()
        .flatMap(section -> section.value().starts().stream())
        .collect(Collectors.toMap(Start::partition, start -> start));
  }
}
