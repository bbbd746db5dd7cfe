package io.weir.runtime.operator.source;

import io.weir.api.EventTime;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.source.BacklogLimits.FirstJump;
import io.weir.runtime.operator.source.BacklogLimits.MaxTimes;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The time that an idle partition follows if later partitions continue earlier ones, as daily files
 * do. Their records can be far behind the wall clock, so it is the highest log time of the source.
 * Only a <em>live</em> partition, which has grown at the pace of the wall clock, follows that.
 */
final class SequentialPartitions {
  private static final String SECTION = "live-partitions";
  private static final String JUMP_SECTION = "sequential-jumps";

  /** A lower lead over the other tasks' knowledge waits for a checkpoint that comes anyway. */
  private static final long MIN_REPORTED_LEAD_MILLIS = 1_000;

  /** The stored form. */
  record State(List<Integer> partitions) {}

  /** A partition's highest undecided jump, and whether it had the present time when it was read. */
  record ObservedJump(long time, boolean current) {}

  /** The stored form of what {@link #observeJumps} has seen. */
  record JumpState(List<Integer> startedPartitions, Map<Integer, ObservedJump> jumpByPartition) {}

  private final OperatorContext context;
  private final long maxLagMillis;
  private final Set<Integer> livePartitions = new TreeSet<>();

  /** By partition, the offset at the last end of its log if its time was current then. */
  private final Map<Integer, Long> currentOffsets = new HashMap<>();

  /** The partitions in which the time of some record has been accepted. */
  private final Set<Integer> startedPartitions = new HashSet<>();

  private final Map<Integer, ObservedJump> jumpByPartition = new TreeMap<>();
  private final NavigableMap<Integer, FirstJump> firstJumpByPartition = new TreeMap<>();
  private long ownTime = Times.UNKNOWN;
  private MaxTimes sharedTimes = MaxTimes.NONE;

  /** True until the first observation after a checkpoint without {@link #JUMP_SECTION}. */
  private boolean lacksJumpState;

  SequentialPartitions(OperatorContext context, long latenessMillis) {
    this.context = context;
    maxLagMillis = Times.addMillis(latenessMillis, EventTime.DEFAULT_MAX_JUMP.toMillis());
    context.restored().readSections(SECTION, State.class).stream()
        .flatMap(section -> section.value().partitions().stream())
        .filter(context::ownsPartition)
        .forEach(livePartitions::add);
    lacksJumpState = !context.restored().getSnapshots().isEmpty();
    for (var section : context.restored().readSections(JUMP_SECTION, JumpState.class)) {
      lacksJumpState = false;
      startedPartitions.addAll(section.value().startedPartitions());
      jumpByPartition.putAll(section.value().jumpByPartition());
    }
    startedPartitions.removeIf(partition -> !context.ownsPartition(partition));
    jumpByPartition.keySet().removeIf(partition -> !context.ownsPartition(partition));
  }

  /** Call it after a poll. {@code hasMore} is true if that may have ended within a backlog. */
  void observePartitions(List<SourcePartition> partitions, boolean hasMore) {
    observeJumps(partitions);
    long minCurrentTime = Times.subtractMillis(context.scheduler().getEpochMillis(), maxLagMillis);
    for (SourcePartition partition : partitions) {
      ownTime = Math.max(ownTime, partition.logTime);
      if (hasMore) {
        continue;
      }
      Long previousOffset = currentOffsets.remove(partition.index);
      if (partition.logTime >= minCurrentTime) {
        currentOffsets.put(partition.index, partition.nextOffset);
        if (previousOffset != null && previousOffset < partition.nextOffset) {
          livePartitions.add(partition.index);
        }
      }
    }
  }

  /** Compares new jumps with the wall clock, and removes those that have been decided. */
  void observeJumps(List<SourcePartition> partitions) {
    long nowMillis = context.scheduler().getEpochMillis();
    for (SourcePartition partition : partitions) {
      long time = partition.jumps.getMaxJumpTime();
      ObservedJump previous = jumpByPartition.get(partition.index);
      if (previous != null && previous.time() != time) {
        jumpByPartition.remove(partition.index);
      }
      if (time != Times.UNKNOWN) {
        boolean current =
            time >= Times.subtractMillis(nowMillis, maxLagMillis)
                && time <= Times.addMillis(nowMillis, maxLagMillis);
        jumpByPartition.putIfAbsent(partition.index, new ObservedJump(time, current));
      }
      if (partition.jumps.hasAcceptedTime()
          || (lacksJumpState && partition.logTime != Times.UNKNOWN)) {
        startedPartitions.add(partition.index);
      }
      FirstJump firstJump = firstJumpByPartition.get(partition.index);
      if (firstJump != null
          && (partition.jumps.hasAcceptedTime()
              || firstJump.time() != partition.jumps.getMinJumpTime())) {
        firstJumpByPartition.remove(partition.index);
      }
    }
    lacksJumpState = false;
  }

  /**
   * Confirms the jumps of an idle {@code partition} up to {@code clockTime}. The clock is no
   * evidence for an old timestamp, so an implausible jump waits until the source's log time reaches
   * it, or a later partition starts after it.
   */
  void confirmJumps(SourcePartition partition, long clockTime) {
    ObservedJump jump = jumpByPartition.get(partition.index);
    if (jump == null) {
      return;
    }
    long minJumpTime = partition.jumps.getMinJumpTime();
    if (minJumpTime <= clockTime && !startedPartitions.contains(partition.index)) {
      firstJumpByPartition.putIfAbsent(
          partition.index, new FirstJump(partition.index, minJumpTime));
    }
    FirstJump successor = getOwnTimes().firstJump();
    FirstJump shared = sharedTimes.firstJump();
    // A checkpoint can return a jump of this task that has since been refuted.
    if (shared.partition() > successor.partition() && !context.ownsPartition(shared.partition())) {
      successor = shared;
    }
    if (jump.current()
        || (partition.index < successor.partition() && jump.time() < successor.time())) {
      partition.jumps.confirmRunThrough(clockTime);
    } else {
      partition.jumps.confirmPlausibleJumps(clockTime);
    }
  }

  /** Returns the time for an idle {@code partition}, which is at most {@code clockTime}. */
  long findIdleTime(SourcePartition partition, long clockTime) {
    return livePartitions.contains(partition.index)
        ? clockTime
        : Math.min(clockTime, Math.max(ownTime, sharedTimes.logTime()));
  }

  /** Returns the highest times of this task's partitions. */
  MaxTimes getOwnTimes() {
    return new MaxTimes(
        ownTime,
        firstJumpByPartition.isEmpty()
            ? FirstJump.NONE
            : firstJumpByPartition.lastEntry().getValue());
  }

  /** Takes the highest result of {@link #getOwnTimes} among all tasks. */
  void setSharedTimes(MaxTimes times) {
    sharedTimes = times;
  }

  /** Checkpoints carry the time to the other tasks. */
  boolean needsSnapshot() {
    return context.vertex().parallelism() > 1
        && (Times.subtractMillis(ownTime, MIN_REPORTED_LEAD_MILLIS) > sharedTimes.logTime()
            || !sharedTimes.mergeWith(getOwnTimes()).firstJump().equals(sharedTimes.firstJump()));
  }

  void writeSnapshot(SnapshotWriter snapshot) {
    snapshot.putSection(SECTION, State.class, new State(List.copyOf(livePartitions)));
    snapshot.putSection(
        JUMP_SECTION,
        JumpState.class,
        new JumpState(List.copyOf(startedPartitions), new TreeMap<>(jumpByPartition)));
  }
}
