package io.weir.runtime.operator.source;

import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceReader;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.InitialIdentities;
import io.weir.protocol.job.SourceStart;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.StoredPositions;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Opens a source task's partitions at their stored positions, writes the positions to snapshots,
 * and acknowledges them after commits.
 */
final class SourcePositions {
  private record PendingSnapshot(
      List<StoredPositions.Position> positions, Runnable commitCallback) {}

  private final OperatorContext context;
  private final SourceReader<Object> reader;
  private final @Nullable SharedSource shared;
  private final JumpSettings jumpSettings;
  private final List<SourcePartition> partitions;
  private final NavigableMap<Long, PendingSnapshot> positionsByCheckpoint = new TreeMap<>();

  /** The log identities of the partitions that had finished before the restore. */
  private final Map<Integer, String> finishedIdentities = new HashMap<>();

  /**
   * The partitions whose stored position lacks the log identity that their reader has. Only a
   * repair gives them one.
   */
  private final NavigableSet<Integer> unidentifiedPartitions = new TreeSet<>();

  /** The log identity of a partition that was added after the source's first planning. */
  private String addedIdentity = "";

  private @Nullable HeldRecords heldRecords;

  /** Each partition that this object opens is appended to {@code partitions}. */
  SourcePositions(
      OperatorContext context,
      SourceReader<Object> reader,
      @Nullable SharedSource shared,
      JumpSettings jumpSettings,
      List<SourcePartition> partitions) {
    this.context = context;
    this.reader = reader;
    this.shared = shared;
    this.jumpSettings = jumpSettings;
    this.partitions = partitions;
  }

  private long readStartTime() {
    long time = readStates().stream().mapToLong(StoredPositions::time).min().orElse(Times.UNKNOWN);
    return time == Times.END ? time : TimeResets.findForSource(context).limitWatermark(time);
  }

  /** Returns the log time at which the task starts. */
  long restorePartitions(Source<?> source, HeldRecords heldRecords) {
    this.heldRecords = heldRecords;
    long time = readStartTime();
    addedIdentity = source.createStartIdentity(0);
    var positions = new HashMap<Integer, StoredPositions.Position>();
    readStates()
        .forEach(
            state ->
                state
                    .positions()
                    .forEach(position -> positions.put(position.partition(), position)));
    int storedCount =
        positions.keySet().stream().mapToInt(partition -> partition + 1).max().orElse(0);
    int partitionCount = Math.max(storedCount, context.vertex().partitionCount());
    Map<Integer, String> logIdentities = LogIdentities.readIdentities(context.restored());
    Map<Integer, OffsetAdjustment> adjustments =
        OffsetAdjustment.readAdjustments(context.restored());
    var repairs = new PositionRepairs(context, source, partitionCount, heldRecords);
    long[] startOffsets =
        SourceStart.readOffsets(
            context.deployment().plan(), context.vertex().id(), repairs.getPartitionCount());
    IntFunction<PartitionStart> startFunction =
        index -> {
          StoredPositions.Position position =
              positions.getOrDefault(index, createFirstPosition(index, startOffsets[index], time));
          String identity =
              logIdentities.getOrDefault(
                  index, positions.containsKey(index) ? "" : findFirstIdentity(index));
          // An added partition has no start offset, nor has an unread one of an earlier release.
          boolean lacksStart =
              identity.isEmpty() && position.nextOffset() == SourceReader.EARLIEST_OFFSET;
          return repairs.applyRepairs(
              new PartitionStart(
                  position,
                  lacksStart ? addedIdentity : identity,
                  adjustments.getOrDefault(index, OffsetAdjustment.NONE)));
        };
    addPartitions(partitionCount, startFunction);
    ImposedTimes.restoreTimes(context.restored(), positions, partitions);
    try {
      PartitionNames.checkNames(
          reader,
          partitions.stream()
              .filter(partition -> !repairs.acceptsOtherLog(partition.index))
              .toList(),
          context);
      boolean recovery = FinishedPartitions.isRecovery(context);
      for (SourcePartition partition : partitions) {
        if (partition.finished) {
          int index = partition.index;
          String identity = logIdentities.getOrDefault(index, "");
          if (repairs.acceptsOtherLog(index)) {
            identity = reader.checkFinishedLog(index, "");
          } else if (!recovery) {
            identity = FinishedPartitions.checkLog(reader, index, identity);
          }
          finishedIdentities.put(index, identity);
        } else if (mayHaveDroppedIdentities()
            && partition.nextOffset > 0
            && !logIdentities.containsKey(partition.index)
            && !repairs.acceptsOtherLog(partition.index)
            && !reader.getLogIdentity(partition.index).isEmpty()) {
          unidentifiedPartitions.add(partition.index);
        }
      }
    } catch (IOException exception) {
      if (exception instanceof InvalidPositionException invalid
          && partitions.stream()
              .anyMatch(
                  partition -> partition.finished && partition.index == invalid.getPartition())) {
        throw PositionErrors.createFinishedFailure(context, invalid);
      }
      throw PositionErrors.createFailure(context, exception);
    }
    if (shared != null) {
      shared.restoreStarts(positions.keySet());
    }
    addDiscoveredPartitions(repairs.getPartitionCount(), startFunction);
    // No checkpoint covers a repaired position yet, and another task may still refuse the repair.
    if (context.listRepairs().isEmpty()) {
      acknowledgePositions(getPositions());
    }
    return repairs.hasRewound() ? Times.UNKNOWN : time;
  }

  /**
   * Returns true for a base of release 0.1.0, which stored no identities, or of 0.2.0 or 0.3.0,
   * which dropped that of a shared source whose reader had passed its limit.
   */
  private boolean mayHaveDroppedIdentities() {
    return context.deployment().base() instanceof Deployment.Base base
        && base.plan().isOfEarlierRelease();
  }

  /** Throws unless each restored position can be compared with its log. */
  void checkIdentified() {
    if (!unidentifiedPartitions.isEmpty()) {
      throw PositionErrors.createUnidentifiedFailure(context, unidentifiedPartitions.first());
    }
  }

  /**
   * Opens the task's further partitions below {@code partitionCount} at the log time {@code time}.
   */
  void openNewPartitions(int partitionCount, long time) {
    addDiscoveredPartitions(
        partitionCount,
        index ->
            new PartitionStart(
                createFirstPosition(index, SourceReader.EARLIEST_OFFSET, time),
                addedIdentity,
                OffsetAdjustment.NONE));
  }

  private void addDiscoveredPartitions(
      int partitionCount, IntFunction<PartitionStart> startFunction) {
    if (partitionCount > Origins.MAX_PARTITION_COUNT) {
      throw new IllegalStateException(
          "partitionCount=" + partitionCount + " exceeds " + Origins.MAX_PARTITION_COUNT);
    }
    addPartitions(partitionCount, startFunction);
    if (shared != null) {
      shared.registerPartitions();
    }
  }

  void writeSnapshot(SnapshotWriter snapshot, long time) {
    List<StoredPositions.Position> positions = getPositions();
    snapshot.putSection(
        StoredPositions.SECTION, StoredPositions.class, new StoredPositions(time, positions));
    Objects.requireNonNull(heldRecords).writeOffsets(partitions, snapshot);
    OffsetAdjustment.writeAdjustments(partitions, snapshot);
    FinishedPartitions.writeDigest(context, partitions, snapshot);
    PartitionNames.writeNames(reader, partitions, snapshot);
    try {
      LogIdentities.writeIdentities(
          reader,
          partitions.stream()
              .filter(partition -> !unidentifiedPartitions.contains(partition.index))
              .toList(),
          finishedIdentities,
          snapshot);
    } catch (IOException exception) {
      throw PositionErrors.createFailure(context, exception);
    }
    positionsByCheckpoint.put(
        snapshot.getCheckpointId(), new PendingSnapshot(positions, reader.createCommitCallback()));
  }

  void acknowledgeCheckpoint(long checkpointId) {
    NavigableMap<Long, PendingSnapshot> committed =
        positionsByCheckpoint.headMap(checkpointId, true);
    if (!committed.isEmpty()) {
      PendingSnapshot latest = committed.lastEntry().getValue();
      acknowledgePositions(latest.positions());
      latest.commitCallback().run();
      committed.clear();
    }
  }

  private List<StoredPositions> readStates() {
    return context.restored().readSections(StoredPositions.SECTION, StoredPositions.class).stream()
        .map(RestoredState.Section::value)
        .toList();
  }

  /** Returns the log identity of a partition without a stored position. */
  private String findFirstIdentity(int partition) {
    return Objects.requireNonNullElse(
        InitialIdentities.readIdentity(context.vertex(), partition), "");
  }

  private static StoredPositions.Position createFirstPosition(
      int partition, long offset, long time) {
    return new StoredPositions.Position(partition, offset, time, time == Times.END);
  }

  private void addPartitions(int partitionCount, IntFunction<PartitionStart> startFunction) {
    int parallelism = context.vertex().parallelism();
    int sourceCode = Origins.computeSourceCode(context.vertex().id());
    for (int index = context.getTaskIndex() + partitions.size() * parallelism;
        index < partitionCount;
        index += parallelism) {
      PartitionStart start = startFunction.apply(index);
      partitions.add(
          new SourcePartition(sourceCode, start, jumpSettings, context.scheduler().getNanoTime()));
      if (!start.position().finished()) {
        openPartition(index, start.position().nextOffset(), start.logIdentity());
      }
    }
  }

  private void openPartition(int partition, long startOffset, String logIdentity) {
    try {
      if (logIdentity.isEmpty()) {
        reader.addPartition(partition, startOffset);
      } else {
        reader.restorePartition(partition, startOffset, logIdentity);
      }
    } catch (IOException exception) {
      throw PositionErrors.createFailure(context, exception);
    }
  }

  private List<StoredPositions.Position> getPositions() {
    return partitions.stream().map(SourcePartition::getPosition).toList();
  }

  private void acknowledgePositions(List<StoredPositions.Position> positions) {
    var offsets = new TreeMap<Integer, Long>();
    positions.stream()
        .filter(position -> position.nextOffset() >= 0)
        .forEach(position -> offsets.put(position.partition(), position.nextOffset()));
    if (shared == null && !offsets.isEmpty()) {
      reader.acknowledgeOffsets(offsets);
    }
  }
}
