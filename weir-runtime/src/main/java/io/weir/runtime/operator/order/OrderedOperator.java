package io.weir.runtime.operator.order;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteWriter;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.SinkEncoding;
import io.weir.runtime.channel.LargeValueBudget;
import io.weir.runtime.operator.ChunkHeaders;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.RestoredStamps;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Stamp;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import io.weir.state.SnapshotSections;
import io.weir.state.SnapshotSections.HeldRecords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Restores the order of records in front of a sink or a process function: either the offset order
 * of each key and input partition, or the order of their {@link Stamp}s, which implies it.
 */
public final class OrderedOperator implements Operator {
  private static final String SECTION = SnapshotSections.REORDER_BUFFER;
  private static final int MAX_BYTES_BETWEEN_RELEASES = 1024 * 1024;
  private static final int MAX_CHUNK_BYTES = 4 * 1024 * 1024;

  /**
   * What the buffer's position in the graph implies.
   *
   * @param followsStatefulFunction true if the input can have the results of a stateful function
   * @param awaitsLogTime true if records that wait for log time can hold the frontier back
   * @param stampRule adapts the restored records
   */
  public record Rules(
      TimeResets resets,
      boolean followsStatefulFunction,
      boolean awaitsLogTime,
      UnaryOperator<byte[]> stampRule) {
    public static final Rules DEFAULT = new Rules(TimeResets.NONE, true, false, records -> records);
  }

  private final OperatorContext context;

  /**
   * Refusing a channel can block the task that the frontier waits for, so records spill first. The
   * rest of the task's limit is left for the channels that hold the frontier back.
   */
  private final long maxSpilledBytes;

  private final Operator delegate;
  private final IntToLongFunction inputFrontier;
  private final @Nullable Supplier<Stamp> inputStamp;
  private final boolean awaitsOffsets;
  private final boolean followsStatefulFunction;
  private final boolean awaitsLogTime;
  private final boolean forwardsBareRecords;
  private final MergeBuffer stamped;
  private final ReorderBuffer buffer = new ReorderBuffer();
  private final RecordSegments segments;
  private final SpilledRecords spilled;
  private final ReleasedRecords released;
  private Frontier awaitedOrigins = new Frontier();
  private long releasedLogTime = Times.END;
  private long inputTime = Times.UNKNOWN;
  private long bytesAfterRelease;
  private long stampedBytesAtSnapshot;
  private boolean preparedSnapshot;

  /** Without stamps, only a stateful function that an update has removed can have left any. */
  private boolean mayHoldTimerResults;

  /**
   * Orders by offset. {@code inputFrontier} returns the lowest offset that an origin can still
   * deliver.
   */
  public OrderedOperator(
      OperatorContext context, Operator delegate, IntToLongFunction inputFrontier, Rules rules) {
    this(context, delegate, inputFrontier, null, false, rules);
  }

  private OrderedOperator(
      OperatorContext context,
      Operator delegate,
      @Nullable IntToLongFunction inputFrontier,
      @Nullable Supplier<Stamp> inputStamp,
      boolean forwardsBareRecords,
      Rules rules) {
    this.maxSpilledBytes = context.readMaxWaitingBytes() / 4 * 3;
    this.followsStatefulFunction = rules.followsStatefulFunction();
    this.awaitsLogTime = rules.awaitsLogTime();
    this.inputStamp = inputStamp;
    this.forwardsBareRecords = forwardsBareRecords;
    this.stamped = new MergeBuffer(context.storage(), context.memoryLimit());
    this.context = context;
    this.delegate = delegate;
    this.awaitsOffsets = inputFrontier != null;
    this.inputFrontier =
        inputFrontier != null
            ? origin -> hasProvisionalRecords() ? 0 : inputFrontier.applyAsLong(origin)
            : _ -> requireNonNull(inputStamp).get().isNone() ? 0 : Long.MAX_VALUE;
    this.segments = new RecordSegments(context.storage());
    this.spilled = new SpilledRecords(context.storage(), getChunkBytes());
    this.released = new ReleasedRecords(context);
    if (inheritsSortedRecords(context, delegate)) {
      LogTimeSorter.readHeldRecords(context)
          .map(rules.resets()::limitLogTimes)
          .forEach(this::restoreRecords);
      if (inputStamp == null) {
        removeRestoredStamps();
      }
    }
    var headers = new ChunkHeaders(context);
    for (RestoredState.Section<HeldRecords> section :
        context.restored().readSections(SECTION, HeldRecords.class)) {
      for (int index : section.value().recordBlobs()) {
        byte[] records =
            rules
                .resets()
                .limitLogTimes(
                    headers.markRecords(LargeValueBudget.readBlob(section.blobs().get(index))));
        restoreRecords(rules.stampRule().apply(adaptShardKeys(context, records)));
      }
    }
    if (inputStamp == null) {
      removeRestoredStamps();
      mayHoldTimerResults = hasDerivedRecord();
    }
  }

  /**
   * Orders by stamp. {@code inputStamp} returns the lowest stamp that can still arrive. If it omits
   * channels, records then also wait for {@code inputFrontier}, which is otherwise null.
   *
   * <p>A checkpoint can hold records from before its job used stamps. Those leave first, once all
   * have arrived, in the order of their provisional stamps as far as that agrees with their
   * offsets. They leave at once if {@code forwardsBareRecords} declares that they have no header.
   */
  public static OrderedOperator orderByStamp(
      OperatorContext context,
      Operator delegate,
      Supplier<Stamp> inputStamp,
      @Nullable IntToLongFunction inputFrontier,
      boolean forwardsBareRecords,
      Rules rules) {
    return new OrderedOperator(
        context, delegate, inputFrontier, inputStamp, forwardsBareRecords, rules);
  }

  /**
   * Returns {@code delegate}, which needs no order, or a wrapper if it held records before an
   * update of the job.
   */
  public static Operator releaseRestoredRecords(
      OperatorContext context, Operator delegate, boolean forwardsBareRecords, Rules rules) {
    return context.restored().readSections(SECTION, HeldRecords.class).stream()
                .anyMatch(section -> !section.value().recordBlobs().isEmpty())
            || inheritsSortedRecords(context, delegate)
        ? new OrderedOperator(
            context, delegate, _ -> Long.MAX_VALUE, null, forwardsBareRecords, rules)
        : delegate;
  }

  @Override
  public boolean acceptsInput(int port) {
    return !released.hasNext()
        && !canReleaseStampedRecords()
        && !hasRecordsBeforeBareInput()
        && delegate.acceptsInput(port);
  }

  /** Over budget, accepts only the channels that hold the frontier back. */
  @Override
  public boolean acceptsChannel(Frontier channelFrontier) {
    if (context.signals().isDraining()) {
      return true;
    }
    if (inputStamp != null) {
      return stamped.getByteCount() <= getMaxStampedBytes()
          || !inputStamp.get().isBefore(channelFrontier.getStamp());
    }
    return spilled.getByteCount() <= maxSpilledBytes
        || awaitedOrigins.anyEntryMatches(
            (origin, offset) ->
                channelFrontier.getOffset(origin, offset == 0 ? 0 : Long.MAX_VALUE) <= offset);
  }

  @Override
  public void processRecords(int port, RecordCursor cursor) {
    if (forwardsBareRecords && !Records.hasStamp(cursor.getArray(), cursor.getPosition())) {
      delegate.processRecords(port, cursor);
      return;
    }
    for (int start = cursor.getPosition(); cursor.advance(); start = cursor.getPosition()) {
      addRecord(cursor.getArray(), start, context.record().getStamp());
    }
    stamped.finishRun();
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
    if (!preparedSnapshot && !released.hasNext() && !canReleaseStampedRecords()) {
      preparedSnapshot = true;
      if (context.signals().isDraining() && !spilled.isEmpty()) {
        // This snapshot can be the job's last, and no input arrives before it.
        spilled.spillRecords(buffer);
        spilled.startScan();
      }
      releaseRecords();
      feedDelegate();
    }
    return released.hasNext()
        || canReleaseSpilledRecords()
        || canReleaseStampedRecords()
        || (delegate instanceof LogTimeSorter && delegate.prepareSnapshot());
  }

  /** The frontier that held records wait for may advance only with markers. */
  @Override
  public boolean needsSnapshot() {
    return buffer.getHeldRecords().getPosition() > 0
        || !spilled.isEmpty()
        || stamped.getByteCount() > 0
        || delegate.needsSnapshot();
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
  public void updateFrontier(Frontier frontier) {
    ByteWriter held = buffer.getHeldRecords();
    var limits = new Frontier();
    spilled.lowerFrontier(limits);
    limits.lowerToRecords(held.getArray(), 0, held.getPosition());
    released.lowerFrontier(limits);
    frontier.limitTo(limits);
    stamped.limitFrontier(frontier);
  }

  @Override
  public void writeSnapshot(SnapshotWriter snapshot) {
    preparedSnapshot = false;
    var blobs = new ArrayList<Integer>();
    released.writeRecords(snapshot, blobs);
    spilled.listBlobs().forEach(blob -> blobs.add(snapshot.addBlob(blob)));
    segments
        .updateBlobs(buffer.getHeldRecords())
        .forEach(blob -> blobs.add(snapshot.addBlob(blob)));
    stamped.writeRecords(snapshot, blobs);
    stampedBytesAtSnapshot = stamped.getByteCount();
    snapshot.putSection(SECTION, HeldRecords.class, new HeldRecords(blobs));
    delegate.writeSnapshot(snapshot);
  }

  @Override
  public void handleCommit(long checkpointId) {
    delegate.handleCommit(checkpointId);
  }

  @Override
  public long getBufferedBytes() {
    return getHeldBytes() + delegate.getBufferedBytes();
  }

  @Override
  public long getWaitingBytes() {
    return getHeldBytes() + delegate.getWaitingBytes();
  }

  @Override
  public void close() {
    spilled.listBlobs().forEach(Blob::releaseBlob);
    released.releaseBlobs();
    segments.releaseBlobs();
    stamped.releaseBlobs();
    delegate.close();
  }

  /**
   * Log time advances only while every producer takes input, so a buffer that awaits it spills
   * first. Any other limit rises with each snapshot, in case the frontier waits for a refused
   * producer.
   */
  private long getMaxStampedBytes() {
    return awaitsLogTime
        ? maxSpilledBytes
        : Math.min(maxSpilledBytes, stampedBytesAtSnapshot + context.memoryBytes() / 2);
  }

  private long getHeldBytes() {
    return buffer.getHeldRecords().getPosition() + spilled.getByteCount() + stamped.getByteCount();
  }

  /** Returns true if an update has removed a {@link LogTimeSorter} that held records. */
  private static boolean inheritsSortedRecords(OperatorContext context, Operator delegate) {
    return !(delegate instanceof LogTimeSorter) && LogTimeSorter.hasHeldRecords(context);
  }

  /** Between snapshots, releases by offset only to bound memory and to empty the disk. */
  private boolean isReleaseDue() {
    return buffer.getHeldRecords().getPosition() - bytesAfterRelease
            > Math.min(MAX_BYTES_BETWEEN_RELEASES, context.memoryBytes())
        || canReleaseSpilledRecords()
        || canReleaseStampedRecords()
        || hasRecordsBeforeBareInput();
  }

  /** Bare records bypass the buffer, so the restored ones, which await nothing, leave first. */
  private boolean hasRecordsBeforeBareInput() {
    return forwardsBareRecords
        && inputStamp == null
        && (buffer.getHeldRecords().getPosition() > 0 || !spilled.isEmpty());
  }

  private boolean canReleaseStampedRecords() {
    return inputStamp != null && stamped.hasRecordBefore(inputStamp.get());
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
    Stamp moveLimit = getMoveLimit();
    if (stamped.hasRecordBefore(moveLimit)) {
      stamped.releaseRecords(moveLimit, output);
      for (int start = 0;
          start < output.getPosition();
          start += Records.getLength(output.getArray(), start)) {
        buffer.addRecord(output.getArray(), start);
      }
      output.setPosition(0);
    }
    // The frontier of the offsets may also have passed records that are still to be moved.
    boolean moving = stamped.hasRecordBefore(moveLimit);
    if (!moving && canReleaseSpilledRecords()) {
      awaitedOrigins = spilled.releaseRecords(inputFrontier, buffer, output);
    }
    if (!moving && spilled.isEmpty()) {
      awaitedOrigins = buffer.releaseRecords(inputFrontier, output);
      if (inputStamp != null && !awaitsOffsets) {
        stamped.releaseRecords(inputStamp.get(), output);
      }
    }
    releaseAggregationResults(output);
    released.setRecords(output);
    spillIfFull();
    bytesAfterRelease = buffer.getHeldRecords().getPosition();
    updateDelegateTime();
  }

  /** Returns the stamp before which records move to the buffer that orders them by offset. */
  private Stamp getMoveLimit() {
    Stamp frontier = inputStamp == null ? Stamp.NONE : inputStamp.get();
    return awaitsOffsets || frontier.isNone() ? frontier : Stamp.MIN_REGULAR;
  }

  /** No record without a stamp may overtake those, since they can have lower offsets. */
  private boolean hasProvisionalRecords() {
    return stamped.hasRecordBefore(Stamp.MIN_REGULAR);
  }

  /** Lets the results of windows and interval joins overtake records that wait for an offset. */
  private void releaseAggregationResults(ByteWriter output) {
    mayHoldTimerResults = mayHoldTimerResults && hasDerivedRecord();
    // A LogTimeSorter breaks ties by the order of its input.
    if (buffer.hasDerivedRecord()
        && !spilled.hasDerivedRecord()
        && !(delegate instanceof LogTimeSorter)) {
      buffer.releaseDerivedRecords(this::isAggregationStamp, output);
    }
  }

  private boolean hasDerivedRecord() {
    return buffer.hasDerivedRecord() || spilled.hasDerivedRecord();
  }

  /**
   * Returns true if a record without an origin that has {@code stamp} is the result of a window or
   * an interval join. Unlike a timer's result, it need not follow any record that has an offset.
   * Before an update, a function in log time order may have given such stamps to its results.
   */
  private boolean isAggregationStamp(Stamp stamp) {
    if (inputStamp == null) {
      return !followsStatefulFunction && !mayHoldTimerResults;
    }
    Deployment.Base base = context.deployment().base();
    return !stamp.isNone()
        && !stamp.isChild()
        && (base == null || stamp.getRound() > base.checkpointId());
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
    return Math.min(
        stamped.getMinLogTime(), Math.min(buffer.getMinLogTime(), spilled.getMinLogTime()));
  }

  private boolean feedDelegate() {
    boolean feeds = released.hasNext() && delegate.acceptsInput(0);
    if (feeds) {
      delegate.processRecords(0, released.openCursor());
      updateDelegateTime();
    }
    released.closeCursor();
    return feeds;
  }

  private void updateDelegateTime() {
    delegate.advanceTime(
        0,
        Math.min(
            Math.min(inputTime, getMinHeldLogTime()),
            released.hasNext() ? releasedLogTime : Times.END));
  }

  /** A sink that uses only its first shard orders all records under the key 0. */
  static byte[] adaptShardKeys(OperatorContext context, byte[] records) {
    if (!SinkEncoding.usesFirstShard(context.deployment().plan(), context.vertex().id())) {
      return records;
    }
    byte[] adapted = records.clone();
    for (int start = 0; start < adapted.length; start += Records.getLength(adapted, start)) {
      int keyStart = Records.getKeyStart(start);
      Arrays.fill(adapted, keyStart, keyStart + Records.getKeyLength(adapted, start), (byte) 0);
    }
    return adapted;
  }

  private void restoreRecords(byte[] records) {
    for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
      if (!context.restored().isRescaled()
          || context.getKeyGroups().containsHash(Records.computeKeyHash(records, start))) {
        Stamp stamp = Records.getStamp(records, start);
        if (stamp.isNone() && !stamp.isProvisional()) {
          addRecord(records, start, stamp);
        } else {
          stamped.addRecord(records, start, stamp);
        }
      }
    }
    stamped.finishRun();
    spillIfFull();
  }

  /**
   * Keeps the order of the stamped records, and puts them before all further ones, which have no
   * stamp and would otherwise overtake them.
   */
  private void removeRestoredStamps() {
    var maxStamp = new Stamp(Long.MAX_VALUE, Long.MAX_VALUE);
    while (stamped.hasRecordBefore(maxStamp)) {
      var sorted = new ByteWriter();
      stamped.releaseRecords(maxStamp, sorted);
      restoreRecords(Records.removeStamps(sorted.toByteArray()));
    }
  }

  private void addRecord(byte[] array, int start, Stamp stamp) {
    if (forwardsBareRecords && !Records.hasStamp(array, start)) {
      // The delegate recognizes a header only by the stamp.
      var copy = new ByteWriter();
      Records.copyRecord(array, start, copy);
      Records.finishStampedRecord(copy, 0, Stamp.NONE);
      buffer.addRecord(copy.getArray(), 0);
    } else if (inputStamp != null && (!stamp.isNone() || stamp.isProvisional())) {
      stamped.addRecord(array, start, stamp);
    } else if (inputStamp == null
        || followsStatefulFunction
        || Records.getOrigin(array, start) == Origins.NONE) {
      buffer.addRecord(array, start);
    } else {
      byte[] copy = RestoredStamps.stampByOffset(array, start);
      stamped.addRecord(copy, 0, Records.getStamp(copy, 0));
    }
  }
}
