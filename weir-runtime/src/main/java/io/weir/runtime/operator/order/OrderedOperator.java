package io.weir.runtime.operator.order;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Restores the input order of each key in front of a sink or a process function. */
public final class OrderedOperator implements Operator {
  private static final String SECTION = "reorder";
  private static final int MAX_BYTES_BETWEEN_RELEASES = 1024 * 1024;
  private static final int MAX_CHUNK_BYTES = 4 * 1024 * 1024;

  /**
   * The disk budget. Refusing a channel can block the task that the frontier waits for, so records
   * spill first.
   */
  private static final long MAX_SPILLED_BYTES = 4L << 30;

  /** The stored form: blobs of records. */
  record State(List<Integer> recordBlobs) {}

  private final OperatorContext context;
  private final Operator delegate;
  private final IntToLongFunction inputFrontier;
  private final ReorderBuffer buffer = new ReorderBuffer();
  private final SpilledRecords spilled;
  private final RecordCursor released;
  private Frontier awaitedOrigins = new Frontier();
  private long releasedLogTime = Times.END;
  private long inputTime = Times.UNKNOWN;
  private long bytesAfterRelease;
  private boolean preparedSnapshot;

  /**
   * Wraps {@code delegate}. {@code inputFrontier} returns the lowest offset that an origin can
   * still deliver.
   */
  public OrderedOperator(
      OperatorContext context, Operator delegate, IntToLongFunction inputFrontier) {
    this.context = context;
    this.delegate = delegate;
    this.inputFrontier = inputFrontier;
    this.spilled = new SpilledRecords(context.storage(), getChunkBytes());
    this.released = new RecordCursor(context.record());
    for (RestoredState.Section<State> section :
        context.restored().readSections(SECTION, State.class)) {
      section
          .value()
          .recordBlobs()
          .forEach(index -> restoreRecords(section.blobs().get(index).readBytes()));
    }
  }

  @Override
  public boolean acceptsInput(int port) {
    return !released.hasNext() && delegate.acceptsInput(port);
  }

  /** Over budget, accepts only the channels that hold the frontier back. */
  @Override
  public boolean acceptsChannel(Frontier channelFrontier) {
    if (spilled.getByteCount() <= MAX_SPILLED_BYTES || context.signals().isDraining()) {
      return true;
    }
    return awaitedOrigins.anyEntryMatches(
        (origin, offset) ->
            channelFrontier.getOffset(origin, offset == 0 ? 0 : Long.MAX_VALUE) <= offset);
  }

  @Override
  public void processRecords(int port, RecordCursor cursor) {
    for (int start = cursor.getPosition(); cursor.advance(); start = cursor.getPosition()) {
      buffer.addRecord(cursor.getArray(), start);
    }
  }

  @Override
  public void advanceTime(int port, long time) {
    inputTime = time;
    updateDelegateTime();
  }

  @Override
  public boolean runPendingWork() {
    boolean worked = delegate.runPendingWork();
    if (!released.hasNext() && isReleaseDue()) {
      releaseRecords();
      worked = true;
    }
    return feedDelegate() || worked;
  }

  @Override
  public boolean prepareSnapshot() {
    if (!preparedSnapshot && !released.hasNext()) {
      preparedSnapshot = true;
      if (context.signals().isDraining() && !spilled.isEmpty()) {
        // This snapshot can be the job's last, and no input arrives before it.
        spilled.spillRecords(buffer);
        spilled.startScan();
      }
      releaseRecords();
      feedDelegate();
    }
    return released.hasNext() || canReleaseSpilledRecords();
  }

  @Override
  public long getOutputTime() {
    return delegate.getOutputTime();
  }

  @Override
  public void updateFrontier(Frontier frontier) {
    ByteWriter held = buffer.getHeldRecords();
    var limits = new Frontier();
    spilled.lowerFrontier(limits);
    limits.lowerToRecords(held.getArray(), 0, held.getPosition());
    limits.lowerToRecords(released.getArray(), released.getPosition(), released.getEnd());
    frontier.limitTo(limits);
  }

  @Override
  public void writeSnapshot(SnapshotWriter snapshot) {
    preparedSnapshot = false;
    var blobs = new ArrayList<Integer>();
    if (released.hasNext()) {
      blobs.add(snapshot.addCopy(released.getArray(), released.getPosition(), released.getEnd()));
    }
    spilled.listBlobs().forEach(blob -> blobs.add(snapshot.addBlob(blob)));
    ByteWriter held = buffer.getHeldRecords();
    if (held.getPosition() > 0) {
      blobs.add(snapshot.addCopy(held.getArray(), 0, held.getPosition()));
    }
    snapshot.putSection(SECTION, State.class, new State(blobs));
    delegate.writeSnapshot(snapshot);
  }

  @Override
  public void handleCommit(long checkpointId) {
    delegate.handleCommit(checkpointId);
  }

  @Override
  public long getBufferedBytes() {
    return buffer.getHeldRecords().getPosition()
        + spilled.getByteCount()
        + delegate.getBufferedBytes();
  }

  @Override
  public void close() {
    spilled.listBlobs().forEach(Blob::releaseBlob);
    delegate.close();
  }

  /** Between snapshots, releases only to bound memory and to empty the disk. */
  private boolean isReleaseDue() {
    return buffer.getHeldRecords().getPosition() - bytesAfterRelease
            > Math.min(MAX_BYTES_BETWEEN_RELEASES, context.memoryBytes())
        || canReleaseSpilledRecords();
  }

  private boolean canReleaseSpilledRecords() {
    return !spilled.isEmpty()
        && (spilled.isScanning()
            || awaitedOrigins.isEmpty()
            || awaitedOrigins.anyEntryMatches(
                (origin, offset) -> inputFrontier.applyAsLong(origin) > offset));
  }

  private void releaseRecords() {
    var output = new ByteWriter(buffer.getHeldRecords().getPosition());
    releasedLogTime = getMinHeldLogTime();
    if (canReleaseSpilledRecords()) {
      awaitedOrigins = spilled.releaseRecords(inputFrontier, buffer, output);
    }
    if (spilled.isEmpty()) {
      awaitedOrigins = buffer.releaseRecords(inputFrontier, output);
    }
    released.wrapRange(output.getArray(), 0, output.getPosition());
    spillIfFull();
    bytesAfterRelease = buffer.getHeldRecords().getPosition();
    updateDelegateTime();
  }

  private void spillIfFull() {
    // Each release from the disk also searches the records in memory.
    long maxHeldBytes = spilled.isEmpty() ? context.memoryBytes() : getChunkBytes();
    if (buffer.getHeldRecords().getPosition() > maxHeldBytes) {
      spilled.spillRecords(buffer);
    }
  }

  private long getChunkBytes() {
    return Math.min(MAX_CHUNK_BYTES, context.memoryBytes() / 2);
  }

  private long getMinHeldLogTime() {
    return Math.min(buffer.getMinLogTime(), spilled.getMinLogTime());
  }

  private boolean feedDelegate() {
    if (!released.hasNext() || !delegate.acceptsInput(0)) {
      return false;
    }
    delegate.processRecords(0, released);
    updateDelegateTime();
    return true;
  }

  private void updateDelegateTime() {
    delegate.advanceTime(
        0,
        Math.min(
            Math.min(inputTime, getMinHeldLogTime()),
            released.hasNext() ? releasedLogTime : Times.END));
  }

  private void restoreRecords(byte[] records) {
    for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
      if (!context.restored().isRescaled()
          || context.getKeyGroups().containsHash(Records.computeKeyHash(records, start))) {
        buffer.addRecord(records, start);
      }
    }
    spillIfFull();
  }
}
