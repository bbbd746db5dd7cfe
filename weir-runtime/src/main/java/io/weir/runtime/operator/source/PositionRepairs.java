package io.weir.runtime.operator.source;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.OffsetRange;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceReader;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RepairException;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.operator.async.SkippedCalls;
import io.weir.runtime.record.OrderedOffsets;
import io.weir.runtime.record.Times;
import io.weir.state.StoredPositions.Position;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies an attempt's repairs to the positions that a source task restores. May block. */
final class PositionRepairs {
  private static final Logger LOGGER = LoggerFactory.getLogger(PositionRepairs.class);
  private static final Set<Repair.Action> ACTIONS =
      Set.of(
          Repair.Action.SET_POSITION,
          Repair.Action.ACCEPT_LOG,
          Repair.Action.SKIP_RECORD,
          Repair.Action.RESET_TIME);

  private final OperatorContext context;
  private final Source<?> source;
  private final List<Repair> repairs;
  private final HeldRecords heldRecords;
  private final int partitionCount;
  private final RewindCheck rewindCheck;
  private boolean hasRewound;

  /** {@code knownCount} covers the partitions of the plan and of the restored checkpoint. */
  PositionRepairs(
      OperatorContext context, Source<?> source, int knownCount, HeldRecords heldRecords) {
    this.heldRecords = heldRecords;
    this.context = context;
    this.source = source;
    rewindCheck = new RewindCheck(context, source);
    repairs =
        context.listRepairs().stream().filter(repair -> ACTIONS.contains(repair.action())).toList();
    partitionCount = fetchPartitionCount(knownCount);
    for (Repair repair : repairs) {
      Integer partition = repair.partition();
      if (partition != null && partition >= partitionCount && context.ownsPartition(partition)) {
        throw new RepairException(repair, "the source has no partition=" + partition);
      }
    }
  }

  /** Returns a count that includes the added partitions that a repair can change. */
  int getPartitionCount() {
    return partitionCount;
  }

  /** Returns true if a repair lets {@code partition} continue in another log. */
  boolean acceptsOtherLog(int partition) {
    return repairs.stream()
        .anyMatch(
            repair ->
                repair.coversPartition(partition)
                    && coversOwnRegion(repair)
                    && repair.action() != Repair.Action.SKIP_RECORD
                    && repair.action() != Repair.Action.RESET_TIME
                    && !skipsRemovedRecords(repair));
  }

  /** Returns true if a partition reads records again, and so starts without a log time. */
  boolean hasRewound() {
    return hasRewound;
  }

  PartitionStart applyRepairs(PartitionStart restored) {
    PartitionStart start = restored;
    int partition = start.position().partition();
    for (Repair repair : repairs) {
      if (repair.coversPartition(partition)) {
        long previousOffset = start.position().nextOffset();
        try {
          start = applyRepair(repair, start, restored.position().nextOffset());
        } catch (RepairException refusal) {
          rewindCheck.checkRefusal(repair, refusal);
          throw refusal;
        }
        LOGGER.warn(
            "applying `{}`: partition={} was at offset={} and continues at offset={}",
            repair.formatCommand(context.deployment().job().name()),
            partition,
            previousOffset,
            start.position().nextOffset());
      }
    }
    return start;
  }

  private int fetchPartitionCount(int knownCount) {
    boolean checksStart = !source.createStartIdentity(0).isEmpty();
    boolean affectsAddedPartition =
        repairs.stream()
            .anyMatch(
                repair ->
                    repair.partition() == null
                        ? repair.offset() != null
                            && (repair.offset() >= 0 || skipsBacklog(repair) || checksStart)
                        : repair.partition() >= knownCount
                            && context.ownsPartition(repair.partition()));
    if ((source.isBounded() && !source.hasVariableEnd()) || !affectsAddedPartition) {
      return knownCount;
    }
    try {
      // fetchPartitionCount may also validate a submission, and refuse what a running job accepts.
      List<String> names = source.fetchPartitionNames();
      return Math.max(knownCount, names.isEmpty() ? source.fetchPartitionCount() : names.size());
    } catch (IOException exception) {
      throw createFetchFailure("the partition count", exception);
    }
  }

  private PartitionStart applyRepair(Repair repair, PartitionStart start, long restoredOffset) {
    if (!coversOwnRegion(repair)) {
      return advanceOffsetBase(repair, start);
    }
    Position position = start.position();
    if (position.finished()) {
      if (repair.action() == Repair.Action.SKIP_RECORD && isPendingCall(repair, start)) {
        return start;
      }
      boolean requestsRecords =
          repair.action() == Repair.Action.SET_POSITION
              && !skipsBacklog(repair)
              && !skipsRemovedRecords(repair);
      if (requestsRecords
          || (repair.partition() != null && repair.action() != Repair.Action.ACCEPT_LOG)) {
        throw new RepairException(
            repair,
            "partition=%d has finished: name an unfinished one with --partition. %s"
                .formatted(position.partition(), PositionErrors.NEW_SOURCE_ADVICE));
      }
      return start;
    }
    if (repair.action() == Repair.Action.RESET_TIME) {
      return repair.resetsPartitionTime() ? resetTime(repair, start) : start;
    }
    if (repair.action() == Repair.Action.SKIP_RECORD) {
      return skipRecord(repair, start);
    }
    long offset = resolveOffset(repair, position, start.logIdentity());
    if (repair.action() == Repair.Action.ACCEPT_LOG) {
      // The log has the same records at the same offsets, so the skipped ones stay skipped.
      String identity = offset < 0 ? source.createStartIdentity(0) : "";
      return new PartitionStart(
          position,
          source.mergeRepairedIdentity(start.logIdentity(), identity, true),
          start.adjustment());
    }
    if (skipsRemovedRecords(repair) && offset == position.nextOffset()) {
      return start;
    }
    // An earlier repair may have skipped records, which this one can return to.
    long readOffset = Math.min(restoredOffset, position.nextOffset());
    if (!repeatsRecords(start, readOffset, offset)) {
      return movePosition(repair, start, offset, position.logTime());
    }
    rewindCheck.checkState(repair, position.partition(), readOffset);
    long heldOffset = heldRecords.findFirstOffset(position.partition());
    if (heldOffset < start.adjustment().offsetBase() + offset) {
      throw new RepairException(
          repair,
          "partition=%d holds its records from offset=%d at a time jump: move it to that offset or an earlier one"
              .formatted(position.partition(), OrderedOffsets.getLogOffset(heldOffset)));
    }
    heldRecords.clearPartition(position.partition());
    hasRewound = true;
    return movePosition(repair, start, offset, Times.UNKNOWN);
  }

  private boolean repeatsRecords(PartitionStart start, long readOffset, long targetOffset) {
    int partition = start.position().partition();
    try {
      return rewindCheck.repeatsRecords(partition, readOffset, start.logIdentity(), targetOffset);
    } catch (IOException exception) {
      throw createFetchFailure("the log of partition=" + partition, exception);
    }
  }

  private boolean coversOwnRegion(Repair repair) {
    return repair.coversRegion(context.deployment().job().region());
  }

  /**
   * Keeps the position and the log identity, with the offset base of the copy that moves. Drops the
   * skipped offsets at which the log may have other records: those from the offset of {@code
   * repair}, or all if that offset is symbolic.
   */
  private PartitionStart advanceOffsetBase(Repair repair, PartitionStart start) {
    OffsetAdjustment adjustment = start.adjustment();
    if (start.position().finished() || !mayRewindAnotherCopy(repair)) {
      return start;
    }
    long offsetBase = adjustment.offsetBase();
    if (OrderedOffsets.canRewind(offsetBase, start.position().nextOffset())) {
      offsetBase = OrderedOffsets.computeNextBase(offsetBase);
    }
    long repairOffset = requireNonNull(repair.offset());
    return new PartitionStart(
        start.position(),
        start.logIdentity(),
        new OffsetAdjustment(
            offsetBase,
            adjustment.skippedOffsets().stream().filter(offset -> offset < repairOffset).toList()));
  }

  private static boolean skipsBacklog(Repair repair) {
    return Objects.equals(repair.offset(), Repair.LATEST_OFFSET);
  }

  private static boolean skipsRemovedRecords(Repair repair) {
    return Objects.equals(repair.offset(), Repair.SKIP_REMOVED_OFFSET);
  }

  private boolean mayRewindAnotherCopy(Repair repair) {
    return repair.action() == Repair.Action.SET_POSITION
        && !skipsRemovedRecords(repair)
        && context.deployment().job().region().sharedSourceIds().contains(context.vertex().id());
  }

  private static PartitionStart resetTime(Repair repair, PartitionStart start) {
    Position position = start.position();
    long logTime = Math.min(position.logTime(), TimeResets.getTime(repair));
    return new PartitionStart(
        new Position(position.partition(), position.nextOffset(), logTime, false),
        start.logIdentity(),
        start.adjustment());
  }

  private PartitionStart skipRecord(Repair repair, PartitionStart start) {
    long offset = requireNonNull(repair.offset());
    boolean isRead = offset < start.position().nextOffset();
    // After a move back, an input with the offset of an unread record can be pending too.
    boolean isPending =
        (isRead || start.adjustment().offsetBase() != 0) && isPendingCall(repair, start);
    if (isRead) {
      if (heldRecords.removeRecord(
              start.position().partition(), start.adjustment().offsetBase() + offset)
          || isPending) {
        return start;
      }
      throw new RepairException(
          repair,
          "the checkpoint is at offset=%d and already contains the record at offset=%d: update the job to handle it"
              .formatted(start.position().nextOffset(), offset));
    }
    OffsetAdjustment adjustment = start.adjustment();
    List<Long> offsets =
        Stream.concat(adjustment.skippedOffsets().stream(), Stream.of(offset)).toList();
    return new PartitionStart(
        start.position(),
        start.logIdentity(),
        new OffsetAdjustment(adjustment.offsetBase(), offsets));
  }

  /** Returns true if a {@code mapAsync} drops the record when it restores its pending inputs. */
  private boolean isPendingCall(Repair repair, PartitionStart start) {
    long orderedOffset = start.adjustment().offsetBase() + requireNonNull(repair.offset());
    try {
      return SkippedCalls.hasPendingInput(
          repair, orderedOffset, context.deployment(), context.storage());
    } catch (IOException exception) {
      throw createFetchFailure("the checkpoint's pending calls", exception);
    }
  }

  private long resolveOffset(Repair repair, Position position, String logIdentity) {
    long requested = Objects.requireNonNullElse(repair.offset(), position.nextOffset());
    if (requested == Repair.EARLIEST_OFFSET) {
      return SourceReader.EARLIEST_OFFSET;
    }
    OffsetRange range = fetchOffsetRange(position.partition()).orElse(null);
    if (range == null) {
      if (requested < 0) {
        throw new RepairException(
            repair, "the source does not report its offsets: give a number or earliest");
      }
      return requested;
    }
    if (requested == Repair.LATEST_OFFSET) {
      try {
        return source.findRecordBoundary(
            position.partition(), position.nextOffset(), logIdentity, range.endOffset());
      } catch (IOException exception) {
        throw createFetchFailure("the end of partition=" + position.partition(), exception);
      }
    }
    if (requested == Repair.SKIP_REMOVED_OFFSET) {
      return Math.max(position.nextOffset(), range.startOffset());
    }
    if (requested < range.startOffset() || requested > range.endOffset()) {
      throw new RepairException(
          repair,
          "offset=%d is out of range: partition=%d has startOffset=%d and endOffset=%d"
              .formatted(requested, position.partition(), range.startOffset(), range.endOffset()));
    }
    return requested;
  }

  private Optional<OffsetRange> fetchOffsetRange(int partition) {
    try {
      return source.fetchOffsetRange(partition);
    } catch (IOException exception) {
      throw createFetchFailure("the offsets of partition=" + partition, exception);
    }
  }

  /**
   * Unlike a {@link RepairException}, the result leaves the repairs pending for the next attempt.
   */
  private static UncheckedIOException createFetchFailure(String subject, IOException cause) {
    return new UncheckedIOException(
        "cannot fetch " + subject + " for a pending repair: " + cause.getMessage(), cause);
  }

  private String fetchStartIdentity(int partition) {
    return fetchOffsetRange(partition)
        .map(range -> source.createStartIdentity(range.startOffset()))
        .orElse("");
  }

  /** Resets the identity. Drops the skipped offsets if {@code repair} may lead to another log. */
  private PartitionStart movePosition(
      Repair repair, PartitionStart start, long offset, long logTime) {
    Position position = start.position();
    long offsetBase = start.adjustment().offsetBase();
    if (offset < position.nextOffset()) {
      if (!OrderedOffsets.canRewind(offsetBase, position.nextOffset())) {
        throw new RepairException(
            repair,
            "partition=%d cannot move back: its offset=%d exceeds %d, or it has moved back 4,095 times"
                .formatted(
                    position.partition(),
                    position.nextOffset(),
                    OrderedOffsets.MAX_REWOUND_OFFSET));
      }
      offsetBase = OrderedOffsets.computeNextBase(offsetBase);
    } else if (mayRewindAnotherCopy(repair) && OrderedOffsets.canRewind(offsetBase, offset)) {
      // An update can put the records that one copy has read behind another copy.
      offsetBase = OrderedOffsets.computeNextBase(offsetBase);
    }
    return new PartitionStart(
        new Position(position.partition(), offset, logTime, false),
        source.mergeRepairedIdentity(
            start.logIdentity(), offset < 0 ? fetchStartIdentity(position.partition()) : "", false),
        new OffsetAdjustment(
            offsetBase,
            skipsRemovedRecords(repair) ? start.adjustment().skippedOffsets() : List.of()));
  }
}
