package io.weir.runtime.operator.order;

import io.weir.api.io.ByteWriter;
import io.weir.protocol.job.CheckpointIds;
import io.weir.runtime.operator.ChunkHeaders;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.RestoredStamps;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.ResultPath;
import io.weir.runtime.record.Stamp;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import io.weir.state.SnapshotSections;
import io.weir.state.SnapshotSections.HeldRecords;
import java.util.ArrayList;
import java.util.stream.Stream;

/**
 * Passes records on in the order of their log times, partitions, offsets and result paths, so that
 * each version that a stateful function sends to a temporal join reflects exactly the records up to
 * its own. Records without a partition come last, and ties keep their order of arrival. The sort
 * key replaces a record's {@link Stamp}.
 */
public final class LogTimeSorter implements Operator {
  private static final String SECTION = SnapshotSections.SORT_BUFFER;
  private static final String START_SECTION = "log-time-order-start";
  private static final int MAX_GROUP_LENGTH = 64;

  /** Precedes all other keys. */
  private static final Stamp UNSORTED = new Stamp(Times.UNKNOWN, 0);

  /**
   * What a sorter's input and its consumer need.
   *
   * @param receivesUpdates true if the input has results of stateful functions
   * @param arrivesInOffsetOrder true if no shuffle lies before the sorter's own. Otherwise the
   *     source keeps the log times of each partition in order.
   * @param hasTimers true if the consumer's time must advance between two log times
   * @param forwardsBareRecords true if a record without a stamp has no header
   * @param bypassesAggregations true if the results of windows and interval joins keep their order
   *     of arrival. The planner refuses such a sink, but a stored job drains its channels into it.
   * @param comparesAllPaths true if stored paths without a root also order the records without an
   *     origin. Those of timers do not compare with the others.
   */
  public record Options(
      boolean receivesUpdates,
      boolean arrivesInOffsetOrder,
      boolean hasTimers,
      boolean forwardsBareRecords,
      boolean bypassesAggregations,
      boolean comparesAllPaths) {}

  /**
   * The stored form. Updates with the stamp of an earlier round were emitted before their function
   * had a sorter, and so keep their order.
   */
  record Start(long firstRound) {}

  private final OperatorContext context;
  private final Options options;
  private final Start start;
  private final RecordCursor group;
  private long delegateTime = Times.UNKNOWN;
  private final Operator delegate;
  private final OvertakenRecords overtaken = new OvertakenRecords();
  private MergeBuffer held;
  private final RecordCursor released;
  private long inputTime = Times.UNKNOWN;

  public LogTimeSorter(
      OperatorContext context, Operator delegate, TimeResets resets, Options options) {
    this.context = context;
    this.options = options;
    start =
        new Start(
            context.restored().readSections(START_SECTION, Start.class).stream()
                .mapToLong(section -> section.value().firstRound())
                .reduce(CheckpointIds.getFirstId(context.deployment().attempt()), Math::min));
    group = new RecordCursor(context.record());
    this.delegate = delegate;
    held = createBuffer(context);
    released = new RecordCursor(context.record());
    streamRecords(context).map(resets::limitLogTimes).forEach(this::restoreRecords);
  }

  static boolean hasHeldRecords(OperatorContext context) {
    return streamBlobs(context).findAny().isPresent();
  }

  /** Returns the restored records with provisional stamps in the order of their sort keys. */
  static Stream<byte[]> readHeldRecords(OperatorContext context) {
    return streamRecords(context).map(RestoredStamps::stampByLogTime);
  }

  private static MergeBuffer createBuffer(OperatorContext context) {
    return new MergeBuffer(context.storage(), context.memoryLimit());
  }

  private static Stream<byte[]> streamRecords(OperatorContext context) {
    var headers = new ChunkHeaders(context);
    return streamBlobs(context)
        .map(blob -> headers.markRecords(blob.readBytes()))
        .map(records -> OrderedOperator.adaptShardKeys(context, records));
  }

  @Override
  public boolean acceptsInput(int port) {
    return !hasReleasableRecords() && delegate.acceptsInput(port);
  }

  @Override
  public void processRecords(int port, RecordCursor cursor) {
    if (options.forwardsBareRecords()
        && !Records.hasStamp(cursor.getArray(), cursor.getPosition())) {
      delegate.processRecords(port, cursor);
      return;
    }
    var buffer = new ByteWriter();
    for (int position = cursor.getPosition(); cursor.advance(); position = cursor.getPosition()) {
      boolean unsorted =
          (options.receivesUpdates() && context.record().getStamp().getRound() < start.firstRound())
              || (options.bypassesAggregations()
                  && Records.isAggregationResult(cursor.getArray(), position));
      addRecord(cursor.getArray(), position, unsorted, buffer);
      if (options.arrivesInOffsetOrder()) {
        overtaken.addRecord(cursor.getArray(), position, false);
      }
    }
    held.finishRun();
    overtaken.restoreOffsetOrder(this::visitRecords);
  }

  @Override
  public void advanceTime(int port, long time) {
    inputTime = time;
    updateDelegateTime();
  }

  @Override
  public boolean runPendingWork() {
    boolean worked = delegate.runPendingWork();
    if (!hasReleasableRecords() || !delegate.acceptsInput(0)) {
      return worked;
    }
    if (!released.hasNext()) {
      var output = new ByteWriter();
      held.releaseRecords(getReleaseLimit(), output);
      released.wrapRange(output.getArray(), 0, output.getPosition());
      updateDelegateTime();
    }
    if (delegate.acceptsInput(0)) {
      group.wrapRange(released.getArray(), released.getPosition(), findGroupEnd());
      delegate.processRecords(0, group);
      released.wrapRange(released.getArray(), group.getPosition(), released.getEnd());
      updateDelegateTime();
      group.releaseArray();
      if (!released.hasNext()) {
        released.releaseArray();
      }
    }
    return true;
  }

  @Override
  public boolean prepareSnapshot() {
    return hasReleasableRecords();
  }

  @Override
  public boolean needsSnapshot() {
    return delegate.needsSnapshot();
  }

  @Override
  public boolean hasDueWindows() {
    return delegate.hasDueWindows();
  }

  @Override
  public long getOutputTime() {
    return delegate.getOutputTime();
  }

  @Override
  public void writeSnapshot(SnapshotWriter snapshot) {
    var blobIndexes = new ArrayList<Integer>();
    if (released.hasNext()) {
      blobIndexes.add(
          snapshot.addCopy(released.getArray(), released.getPosition(), released.getEnd()));
    }
    held.writeRecords(snapshot, blobIndexes);
    snapshot.putSection(SECTION, HeldRecords.class, new HeldRecords(blobIndexes));
    snapshot.putSection(START_SECTION, Start.class, start);
    delegate.writeSnapshot(snapshot);
  }

  @Override
  public void handleCommit(long checkpointId) {
    delegate.handleCommit(checkpointId);
  }

  @Override
  public long getBufferedBytes() {
    return held.getByteCount() + delegate.getBufferedBytes();
  }

  @Override
  public long getWaitingBytes() {
    return held.getByteCount();
  }

  @Override
  public void close() {
    held.releaseBlobs();
    delegate.close();
  }

  private static Stream<Blob> streamBlobs(OperatorContext context) {
    return context.restored().readSections(SECTION, HeldRecords.class).stream()
        .flatMap(section -> section.value().recordBlobs().stream().map(section.blobs()::get));
  }

  private boolean hasReleasableRecords() {
    return released.hasNext() || held.hasRecordBefore(getReleaseLimit());
  }

  private Stamp getReleaseLimit() {
    return new Stamp(inputTime, Long.MIN_VALUE);
  }

  /** Returns the end of the released records that no timer can come between. */
  private int findGroupEnd() {
    if (!options.hasTimers()) {
      return released.getEnd();
    }
    byte[] array = released.getArray();
    int end = released.getPosition();
    long logTime = Records.getLogTime(array, end);
    for (int count = 0;
        count < MAX_GROUP_LENGTH
            && end < released.getEnd()
            && Records.getLogTime(array, end) == logTime;
        count++) {
      end += Records.getLength(array, end);
    }
    return end;
  }

  private void updateDelegateTime() {
    if (released.hasNext()) {
      delegateTime =
          Math.max(
              delegateTime,
              Records.getStamp(released.getArray(), released.getPosition()).getRound());
    } else if (!hasReleasableRecords()) {
      delegateTime = inputTime;
    }
    delegate.advanceTime(0, delegateTime);
  }

  private void restoreRecords(byte[] records) {
    var buffer = new ByteWriter();
    for (int position = 0;
        position < records.length;
        position += Records.getLength(records, position)) {
      if (!context.restored().isRescaled()
          || context.getKeyGroups().containsHash(Records.computeKeyHash(records, position))) {
        addRecord(records, position, isUnsorted(records, position), buffer);
        overtaken.addRecord(records, position, true);
      }
    }
    held.finishRun();
  }

  private void visitRecords(OvertakenRecords.Visitor visitor) {
    MergeBuffer previous = held;
    held = createBuffer(context);
    var maxKey = new Stamp(Long.MAX_VALUE, Long.MAX_VALUE);
    var chunk = new ByteWriter();
    var buffer = new ByteWriter();
    while (previous.hasRecordBefore(maxKey)) {
      chunk.setPosition(0);
      previous.releaseRecords(maxKey, chunk);
      byte[] records = chunk.getArray();
      for (int position = 0;
          position < chunk.getPosition();
          position += Records.getLength(records, position)) {
        visitor.visitRecord(records, position);
        addRecord(records, position, isUnsorted(records, position), buffer);
      }
    }
    held.finishRun();
  }

  private static boolean isUnsorted(byte[] records, int position) {
    return Records.getStamp(records, position).compareTo(UNSORTED) == 0;
  }

  private void addRecord(byte[] array, int position, boolean unsorted, ByteWriter buffer) {
    int origin = Records.getOrigin(array, position);
    ResultPath path = Records.getResultPath(array, position);
    Stamp sortKey =
        unsorted
            ? UNSORTED
            : Stamp.createSortKey(
                Records.getLogTime(array, position),
                origin == Origins.NONE ? Long.MAX_VALUE : origin,
                Records.getInputOffset(array, position),
                origin != Origins.NONE
                        || path.hasRoot()
                        || (options.comparesAllPaths() && path.startsAtAggregation())
                    ? path
                    : ResultPath.EMPTY);
    buffer.setPosition(0);
    Records.copyWithStamp(array, position, sortKey, buffer);
    held.addRecord(buffer.getArray(), 0, sortKey);
  }
}
