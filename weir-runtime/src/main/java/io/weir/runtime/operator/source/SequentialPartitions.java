package io.weir.runtime.operator.source;

import io.weir.api.EventTime;
import io.weir.api.connector.SourceReader;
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
import java.util.stream.Stream;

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
  private final SourceReader<?> reader;
  private final long maxLagMillis;
  private final Set<Integer> livePartitions = new TreeSet<>();

  /** By partition, the offset at the last end of its log if its time was current then. */
  private final Map<Integer, Long> currentOffsets = new HashMap<>();

  /** The partitions in which the time of some record has been accepted. */
  private final Set<Integer> startedPartitions = new HashSet<>();

  private final Map<Integer, ObservedJump> jumpByPartition = new TreeMap<>();
  private final Map<Integer, FirstJump> firstJumpByPartition = new TreeMap<>();

  /** The {@link MaxTimes#firstJumps} of all tasks, as of the last {@link #observeJumps}. */
  private final NavigableMap<Integer, Long> maxFirstTimeByPartition = new TreeMap<>();

  private long ownTime = Times.UNKNOWN;
  private MaxTimes sharedTimes = MaxTimes.NONE;

  /** True until the first observation after a checkpoint without {@link #JUMP_SECTION}. */
  private boolean lacksJumpState;

  SequentialPartitions(OperatorContext context, SourceReader<?> reader, long latenessMillis) {
    this.reader = reader;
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
      if (partition.jumps.hasAcceptedTime() || (lacksJumpState && hasOwnLogTime(partition))) {
        startedPartitions.add(partition.index);
      }
      // The state of releases up to 0.2.0 does not distinguish a header from records.
      if (!partition.jumps.hasAcceptedTime()
          && !partition.finished
          && reader.startsAtFirstValue(partition.index)) {
        partition.mayHaveEarlierTime = false;
        startedPartitions.remove(partition.index);
      }
      FirstJump firstJump = firstJumpByPartition.get(partition.index);
      if (firstJump != null
          && (partition.jumps.hasAcceptedTime()
              || firstJump.time() != partition.jumps.getMinJumpTime())) {
        firstJumpByPartition.remove(partition.index);
      }
    }
    lacksJumpState = false;
    // A checkpoint can return a jump of this task that has since been refuted.
    Stream<FirstJump> sharedJumps =
        sharedTimes.firstJumps().stream().filter(jump -> !context.ownsPartition(jump.partition()));
    maxFirstTimeByPartition.clear();
    MaxTimes.selectFirstJumps(Stream.concat(firstJumpByPartition.values().stream(), sharedJumps))
        .forEach(jump -> maxFirstTimeByPartition.put(jump.partition(), jump.time()));
  }

  /**
   * An added partition inherits a log time, which is no step of its history. The state of release
   * 0.1.0 has no history, so records that have left no undecided jump count too.
   */
  private static boolean hasOwnLogTime(SourcePartition partition) {
    return partition.logTime != Times.UNKNOWN
        && (partition.jumps.getHistory().stepCount() > 0
            || (partition.mayHaveEarlierTime && partition.jumps.getRun().isEmpty()));
  }

  /**
   * Confirms the jumps of an idle {@code partition} up to {@code clockTime}. The clock is no
   * evidence for an old timestamp, so an implausible jump waits until the source's log time reaches
   * it. Only if {@code partition} has no accepted time does a later one's first jump confirm it.
   */
  void confirmJumps(SourcePartition partition, long clockTime) {
    ObservedJump jump = jumpByPartition.get(partition.index);
    if (jump == null) {
      return;
    }
    long minJumpTime = partition.jumps.getMinJumpTime();
    boolean started = startedPartitions.contains(partition.index);
    if (minJumpTime <= clockTime && !started) {
      firstJumpByPartition.putIfAbsent(
          partition.index, new FirstJump(partition.index, minJumpTime));
    }
    if (jump.current() || (!started && hasSuccessor(partition, jump.time()))) {
      partition.jumps.confirmRunThrough(clockTime);
    } else if (partition.logTime != Times.UNKNOWN
        || (lacksLogTime() && partition.jumps.hasRecentJump())) {
      // Without a log time, even a time long before the job's submission would be plausible.
      partition.jumps.confirmPlausibleJumps(clockTime);
    }
  }

  /**
   * Returns true if a later partition starts after {@code time}. While the source has no log time,
   * any other partition counts that does not start before it.
   */
  private boolean hasSuccessor(SourcePartition partition, long time) {
    if (lacksLogTime()) {
      return maxFirstTimeByPartition.entrySet().stream()
          .anyMatch(entry -> entry.getKey() != partition.index && entry.getValue() >= time);
    }
    Map.Entry<Integer, Long> successor = maxFirstTimeByPartition.higherEntry(partition.index);
    return successor != null && successor.getValue() > time;
  }

  private boolean lacksLogTime() {
    return Math.max(ownTime, sharedTimes.logTime()) == Times.UNKNOWN;
  }

  /** Returns the time for an idle {@code partition}, which is at most {@code clockTime}. */
  long findIdleTime(SourcePartition partition, long clockTime) {
    return livePartitions.contains(partition.index)
        ? clockTime
        : Math.min(clockTime, Math.max(ownTime, sharedTimes.logTime()));
  }

  /** Returns the highest times of this task's partitions. */
  MaxTimes getOwnTimes() {
    return new MaxTimes(ownTime, MaxTimes.selectFirstJumps(firstJumpByPartition.values().stream()));
  }

  /** Takes the highest result of {@link #getOwnTimes} among all tasks. */
  void setSharedTimes(MaxTimes times) {
    sharedTimes = times;
  }

  /** Checkpoints carry the time to the other tasks. */
  boolean needsSnapshot() {
    return context.vertex().parallelism() > 1
        && (Times.subtractMillis(ownTime, MIN_REPORTED_LEAD_MILLIS) > sharedTimes.logTime()
            || !sharedTimes.mergeWith(getOwnTimes()).firstJumps().equals(sharedTimes.firstJumps()));
  }

  void writeSnapshot(SnapshotWriter snapshot) {
    snapshot.putSection(SECTION, State.class, new State(List.copyOf(livePartitions)));
    snapshot.putSection(
        JUMP_SECTION,
        JumpState.class,
        new JumpState(List.copyOf(startedPartitions), new TreeMap<>(jumpByPartition)));
  }
}
