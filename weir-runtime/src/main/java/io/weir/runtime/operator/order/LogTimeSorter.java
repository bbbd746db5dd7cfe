package io.weir.runtime.operator.order;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Stamp;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import java.util.ArrayList;
import java.util.stream.Stream;

/**
 * Passes records to a stateful function in the order of their log times and partitions, so that
 * each version that it sends to a temporal join reflects exactly the records up to its own. The
 * sort key is a {@link Stamp}, which such a function neither receives nor emits otherwise.
 */
public final class LogTimeSorter implements Operator {
  private static final String SECTION = "log-time-order";

  /** Each checkpoint copies the records in memory, and refers to the spilled ones. */
  private static final long MAX_HEAP_BYTES = 512 * 1024;

  private final OperatorContext context;
  private final Operator delegate;
  private final MergeBuffer held;
  private final RecordCursor released;
  private long inputTime = Times.UNKNOWN;

  public LogTimeSorter(OperatorContext context, Operator delegate, TimeResets resets) {
    this.context = context;
    this.delegate = delegate;
    held =
        new MergeBuffer(context.storage(), () -> Math.min(MAX_HEAP_BYTES, context.memoryBytes()));
    released = new RecordCursor(context.record());
    readHeldRecords(context).forEach(records -> restoreRecords(records, resets));
  }

  static boolean hasHeldRecords(OperatorContext context) {
    return streamBlobs(context).findAny().isPresent();
  }

  /** Returns the restored records without their sort keys. */
  static Stream<byte[]> readHeldRecords(OperatorContext context) {
    return streamBlobs(context).map(blob -> Records.removeStamps(blob.readBytes()));
  }

  @Override
  public boolean acceptsInput(int port) {
    return !hasReleasableRecords() && delegate.acceptsInput(port);
  }

  @Override
  public void processRecords(int port, RecordCursor cursor) {
    var buffer = new ByteWriter();
    for (int start = cursor.getPosition(); cursor.advance(); start = cursor.getPosition()) {
      addRecord(cursor.getArray(), start, buffer);
    }
    held.finishRun();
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
    }
    delegate.processRecords(0, released);
    updateDelegateTime();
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
    snapshot.putSection(
        SECTION, OrderedOperator.State.class, new OrderedOperator.State(blobIndexes));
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
  public void close() {
    held.releaseBlobs();
    delegate.close();
  }

  private static Stream<Blob> streamBlobs(OperatorContext context) {
    return context.restored().readSections(SECTION, OrderedOperator.State.class).stream()
        .flatMap(section -> section.value().recordBlobs().stream().map(section.blobs()::get));
  }

  private boolean hasReleasableRecords() {
    return released.hasNext() || held.hasRecordBefore(getReleaseLimit());
  }

  private Stamp getReleaseLimit() {
    return new Stamp(inputTime, Long.MIN_VALUE);
  }

  private void updateDelegateTime() {
    if (released.hasNext()) {
      delegate.advanceTime(0, Records.getLogTime(released.getArray(), released.getPosition()));
    } else if (!hasReleasableRecords()) {
      delegate.advanceTime(0, inputTime);
    }
  }

  private void restoreRecords(byte[] records, TimeResets resets) {
    var buffer = new ByteWriter();
    for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
      if (context.getKeyGroups().containsHash(Records.computeKeyHash(records, start))) {
        long logTime =
            resets.limitLogTime(
                Records.getOrigin(records, start), Records.getLogTime(records, start));
        Records.setLogTime(records, start, logTime);
        addRecord(records, start, buffer);
      }
    }
    held.finishRun();
  }

  private void addRecord(byte[] array, int start, ByteWriter buffer) {
    var sortKey = new Stamp(Records.getLogTime(array, start), Records.getOrigin(array, start));
    buffer.setPosition(0);
    Records.copyWithoutStamp(array, start, buffer);
    Records.finishStampedRecord(buffer, 0, sortKey);
    held.addRecord(buffer.getArray(), 0, sortKey);
  }
}
