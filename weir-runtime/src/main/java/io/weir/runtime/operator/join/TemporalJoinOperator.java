package io.weir.runtime.operator.join;

import io.weir.api.function.TemporalJoinFunction;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.api.io.Codec;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.runtime.channel.TaskSignals;
import io.weir.runtime.operator.ClassCopies;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.RecordEncoder;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.plan.StreamProperties;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import io.weir.runtime.record.VersionGap;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import io.weir.state.TaskSnapshot;
import io.weir.state.keyed.KeyedStore;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Joins the records of port 0 with the versions of port 1, once no earlier version can arrive. */
public final class TemporalJoinOperator implements Operator {
  static final String SECTION = "temporal-join";
  private static final ClassCopies FUSED_INPUTS =
      new ClassCopies(MethodHandles.lookup(), FusedJoinInput.class);
  private static final int RECORDS_PER_CALL = 256;

  /** The disk budget of waiting records, at which their input pauses. */
  private static final long MAX_WAITING_BYTES = 256 * 1024 * 1024;

  /**
   * The stored form. No version that a lookup from {@code minLookupTime} on needs has been pruned.
   */
  record State(long minLookupTime, List<Integer> waitingBlobs) {}

  final CurrentRecord current;
  final TemporalJoinFunction<Object, Object, Object> function;
  final VersionTable versions;
  final MissingVersions missing;
  private final TaskSignals signals;
  private final Scheduler scheduler;
  private final Emitter output;
  private final Codec<Object> valueCodec;
  private final long latenessMillis;
  private final long maxWaitingBytes;
  private final ReplacedVersions replaced;
  private final WaitingRecords waiting;
  private final RecordCursor released;
  private final OutputTimeLimit outputTimeLimit;
  private Runnable batchJoin = () -> {};
  private long recordTime = Times.UNKNOWN;
  private long versionTime = Times.UNKNOWN;
  private long minLookupTime;

  /** A record below this log time waits only behind an earlier one of its partition. */
  private long releasedTime = Times.UNKNOWN;

  /** What {@code releasedTime} becomes after the current pass, and equal to it outside a pass. */
  private long passTime = Times.UNKNOWN;

  /**
   * Creates the operator of {@code node}. {@code latenessMillis} is that of port 0, and {@code
   * stampRule} adapts the restored records. Unless it {@code pausesInput}, its task limits those
   * that wait.
   */
  @SuppressWarnings("unchecked")
  public TemporalJoinOperator(
      OperatorContext context,
      Node node,
      long latenessMillis,
      StreamProperties versionProperties,
      KeyedStore store,
      Emitter output,
      UnaryOperator<byte[]> stampRule,
      boolean pausesInput) {
    this.maxWaitingBytes =
        pausesInput ? Math.min(MAX_WAITING_BYTES, context.readMaxWaitingBytes()) : Long.MAX_VALUE;
    var join = (Operation.TemporalJoin<Object, Object, Object>) node.operation();
    this.current = context.record();
    this.signals = context.signals();
    this.scheduler = context.scheduler();
    this.function = join.function();
    this.output = output;
    this.valueCodec = RecordEncoder.createValueCodec(context.vertex(), node, 0);
    this.latenessMillis = latenessMillis;
    TimeResets versionResets = TimeResets.findUpstream(context, node, 1);
    this.replaced = new ReplacedVersions(context.restored(), versionResets);
    this.versions =
        new VersionTable(
            store,
            RecordEncoder.createValueCodec(context.vertex(), node, 1),
            context.memoryBytes(),
            replaced,
            versionProperties.needsReordering());
    this.waiting = new WaitingRecords(context, join.broadcast());
    this.released = new RecordCursor(current);
    this.outputTimeLimit = new OutputTimeLimit(latenessMillis);
    List<RestoredState.Section<State>> sections =
        context.restored().readSections(SECTION, State.class);
    missing = new MissingVersions(context, node, versions, sections.isEmpty());
    minLookupTime =
        sections.stream()
            .mapToLong(section -> section.value().minLookupTime())
            .min()
            .orElse(Times.UNKNOWN);
    TimeResets resets = TimeResets.findUpstream(context, node);
    minLookupTime = resets.limitWatermark(minLookupTime);
    if (!resets.getRepairs().isEmpty()) {
      versions.applyResets(versionResets);
    }
    sections.forEach(
        section ->
            section
                .value()
                .waitingBlobs()
                .forEach(
                    index ->
                        restoreRecords(
                            context,
                            join.broadcast(),
                            resets,
                            stampRule,
                            section.blobs().get(index))));
  }

  /**
   * Returns the snapshot of a broadcast join whose versions suffice for the records of all {@code
   * snapshots}.
   */
  public static TaskSnapshot selectLeastPruned(List<TaskSnapshot> snapshots) {
    return Collections.min(
        snapshots,
        Comparator.comparingLong(
            snapshot ->
                new RestoredState(List.of(snapshot), false)
                    .readSections(SECTION, State.class).stream()
                        .mapToLong(section -> section.value().minLookupTime())
                        .min()
                        .orElse(Times.END)));
  }

  /** Returns the entry point of a broadcast join's port 0, which takes records by direct call. */
  @SuppressWarnings("unchecked")
  public Consumer<Object> createFusedInput(RecordEncoder encoder) {
    Emitter.Targets targets = output.getTargets();
    List<Class<?>> calledClasses =
        List.of(
            encoder.getKeyFunction().getClass(), function.getClass(), targets.main().getClass());
    Object input =
        FUSED_INPUTS.createInstance(
            calledClasses, this, encoder, encoder.createKeyBatch(scheduler), targets);
    batchJoin = (Runnable) input;
    return (Consumer<Object>) input;
  }

  /** Returns true if the current record of the fused input cannot be joined yet. */
  boolean mustHoldRecord() {
    return current.logTime >= releasedTime || waiting.isBlocked(current.origin);
  }

  void holdRecord(Object value, RecordEncoder encoder) {
    var _ = encoder.encodeKey(value);
    encoder.writeRecord(value, waiting.getTail());
    waiting.blockOrigin(current.origin, current.logTime);
  }

  @Override
  public boolean acceptsInput(int port) {
    return port == 1
        || (!signals.isBlocked()
            && passTime == releasedTime
            && (waiting.getByteCount() < maxWaitingBytes || signals.isDraining()));
  }

  @Override
  public void processRecords(int port, RecordCursor cursor) {
    if (port == 0) {
      joinRecords(cursor, releasedTime);
      return;
    }
    for (int count = 0; count < RECORDS_PER_CALL && cursor.advance(); count++) {
      versions.addVersion(cursor, current, minLookupTime);
    }
  }

  @Override
  public void advanceTime(int port, long time) {
    if (port == 0) {
      // The source reports its time after each poll, so no record stays in the batch between two.
      batchJoin.run();
      recordTime = time;
    } else {
      missing.checkKeys(time);
      versionTime = time;
    }
    startPass();
  }

  @Override
  public boolean runPendingWork() {
    if (passTime == releasedTime) {
      return versions.pruneDeletedKey(minLookupTime);
    }
    if (released.hasNext() || waiting.releaseRecords(passTime, released)) {
      joinRecords(released, passTime);
    } else {
      releasedTime = passTime;
      startPass();
    }
    return true;
  }

  @Override
  public boolean prepareSnapshot() {
    return passTime != releasedTime;
  }

  /** Takes the gaps that the sources of this region have announced. */
  public void addGaps(List<VersionGap> gaps) {
    missing.addGaps(gaps);
  }

  /** Returns the log time below which a record is joined without waiting. */
  public long getReleasedTime() {
    return releasedTime;
  }

  /** Returns the waiting record with the highest log time, or {@link RecordPosition#NONE}. */
  public RecordPosition findLatestWaitingRecord() {
    return waiting.findLatestRecord();
  }

  @Override
  public long getOutputTime() {
    return Math.min(
        recordTime, outputTimeLimit.limitTime(Math.min(releasedTime, waiting.getMinLogTime())));
  }

  @Override
  public void updateFrontier(Frontier frontier) {
    Frontier limits = waiting.computeMinOffsets();
    limits.lowerToRecords(released.getArray(), released.getPosition(), released.getEnd());
    frontier.limitTo(limits);
  }

  @Override
  public void writeSnapshot(SnapshotWriter snapshot) {
    var blobIndexes = new ArrayList<Integer>();
    if (released.hasNext()) {
      blobIndexes.add(
          snapshot.addCopy(released.getArray(), released.getPosition(), released.getEnd()));
    }
    waiting.writeRecords(snapshot, blobIndexes);
    replaced.writeSnapshot(snapshot, versionTime);
    missing.writeSnapshot(snapshot, minLookupTime);
    snapshot.putSection(SECTION, State.class, new State(minLookupTime, blobIndexes));
  }

  @Override
  public long getBufferedBytes() {
    return waiting.getByteCount();
  }

  @Override
  public long getWaitingBytes() {
    return waiting.getByteCount();
  }

  @Override
  public void close() {
    waiting.releaseBlobs();
  }

  private void startPass() {
    if (passTime == releasedTime && versionTime > releasedTime) {
      passTime = versionTime;
      if (waiting.getByteCount() == 0) {
        releasedTime = passTime;
      } else {
        waiting.startPass();
      }
    }
    minLookupTime = Math.max(minLookupTime, Times.subtractMillis(getOutputTime(), latenessMillis));
  }

  /** Joins the records below {@code logTime}, and makes the others wait. */
  private void joinRecords(RecordCursor cursor, long logTime) {
    for (int count = 0; count < RECORDS_PER_CALL && cursor.advance(); count++) {
      if (current.logTime < logTime) {
        long lookupTime = getLookupTime(current);
        Object version = versions.findValue(cursor.getKey(), lookupTime);
        if (missing.needsCheck(lookupTime, version)) {
          missing.checkLookup(cursor.getKey(), lookupTime, version);
        }
        function.joinRecord(valueCodec.readValue(cursor.getValue()), version, output);
      } else {
        cursor.copyRecord(waiting.getTail());
      }
      if (signals.mustYield()) {
        return;
      }
    }
  }

  static long getLookupTime(CurrentRecord record) {
    return Math.min(record.timestamp, record.logTime);
  }

  private void restoreRecords(
      OperatorContext context,
      boolean broadcast,
      TimeResets resets,
      UnaryOperator<byte[]> stampRule,
      Blob blob) {
    byte[] stored = resets.limitLogTimes(blob.readBytes());
    byte[] records = stampRule.apply(resets.applyRecordResets(stored));
    outputTimeLimit.addRestoredRecords(records);
    if (!context.restored().isRescaled()
        && resets.getRepairs().isEmpty()
        && Arrays.equals(records, stored)) {
      waiting.restoreChunk(blob, records);
      return;
    }
    KeyGroupRange keyGroups = context.getKeyGroups();
    for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
      if (broadcast
          ? context.ownsPartition(Origins.getPartition(Records.getOrigin(records, start)))
          : keyGroups.containsHash(Records.computeKeyHash(records, start))) {
        Records.copyRecord(records, start, waiting.getTail());
      }
    }
  }
}
