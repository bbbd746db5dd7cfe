package io.weir.runtime.operator.source;

import static java.util.Objects.requireNonNull;

import io.weir.api.EventTime;
import io.weir.api.RejectedRecord;
import io.weir.api.connector.KeyDecoder;
import io.weir.api.connector.SourceCursor;
import io.weir.api.connector.SourceRecord;
import io.weir.api.graph.Operation;
import io.weir.api.io.Codec;
import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.Codecs;
import io.weir.runtime.operator.ClassCopies;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.TimestampFloor;
import io.weir.runtime.record.Times;
import io.weir.runtime.upgrade.UnknownLateness;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Decodes a source's records, assigns their times, and emits or rejects them. */
abstract class SourceEmitter {
  private static final ClassCopies COPIES =
      new ClassCopies(MethodHandles.lookup(), InlinedSourceEmitter.class);
  private static final int RECORDS_PER_POLL = 256;
  private static final String EMPTY_VALUE_ADVICE =
      " (an empty value with a key is a heartbeat only with EventTime.withTombstonesAsHeartbeats())";

  private final OperatorContext context;
  private final Emitter output;
  private final SourceSetup setup;

  /** True if the records become versions, which must take effect at their own timestamps. */
  private final boolean checksVersionTimes;

  final SpilledHeldRecords spilled;
  final HeldRecordBudget budget;

  /** The records that the current poll can still take. */
  int remainingCount;

  /** A record behind it is not emitted, whatever the lateness. */
  long minTimestamp = Times.UNKNOWN;

  /** A record behind it is late. It is at most {@link #minTimestamp}. */
  private long earlierWatermark = Times.UNKNOWN;

  private long pollEndCount;

  private long heartbeatCount;
  private final Map<RejectedRecord.Reason, Long> rejectCounts =
      new EnumMap<>(RejectedRecord.Reason.class);

  SourceEmitter(SourceSetup setup) {
    this.setup = setup;
    this.context = setup.context();
    this.checksVersionTimes =
        setup.rules().feedsVersions() && !setup.read().eventTime().versionsAtLogTime();
    this.output = new Emitter(context.record(), setup.targets());
    this.spilled = new SpilledHeldRecords(context, setup.read().source().getRecordType());
    this.budget = new HeldRecordBudget(context::memoryBytes, spilled::spillRecords);
  }

  static SourceEmitter createEmitter(SourceSetup setup) {
    Operation.Read<Object> read = setup.read();
    EventTime<Object> eventTime = read.eventTime();
    List<Class<?>> calledClasses =
        List.of(
            read.source().getClass(),
            read.source().getRecordType(),
            eventTime.timestampFunction() == null
                ? Void.class
                : eventTime.timestampFunction().getClass(),
            setup.targets().main().getClass());
    return (SourceEmitter) COPIES.createInstance(calledClasses, setup);
  }

  /** Implements {@link io.weir.api.connector.SourceOutput#emitRecord}. */
  abstract boolean emitRecord(
      SourcePartition partition, SourceRecord record, Decoder<Object> decoder);

  /** Implements {@link io.weir.api.connector.SourceOutput#emitRecords}. */
  abstract boolean emitRecords(
      SourcePartition partition, SourceCursor cursor, SourceRecord record, Decoder<Object> decoder)
      throws IOException;

  /**
   * Emits the current record, or rejects it for its timestamp.
   *
   * @param time the record's own contribution to the log time
   */
  abstract void emitValue(SourceRecord record, Object value, long time, long logTime);

  /** Returns the record's own contribution to the log time. */
  abstract long extractTime(SourceRecord record, Object value);

  final void setFloor(TimestampFloor floor) {
    if (setup.read().eventTime().kind() != EventTime.Kind.UNDECLARED) {
      minTimestamp = floor.findMinSafeTimestamp();
      earlierWatermark = floor.minTimestamp();
    }
  }

  final void startPoll() {
    pollEndCount = getRecordCount() + RECORDS_PER_POLL;
    remainingCount = RECORDS_PER_POLL;
  }

  final long getRecordCount() {
    return pollEndCount - remainingCount;
  }

  /** Returns the number of records other than heartbeats and tombstones. */
  final long getValueCount() {
    return getRecordCount() - heartbeatCount;
  }

  /** Returns true if {@code record} has an empty value that is data, and no heartbeat. */
  final boolean hasEmptyData(SourceRecord record) {
    return record.valueLength == 0 && record.keyLength >= 0 && setup.rules().detectsTombstones();
  }

  /** Consumes a heartbeat, a tombstone, or a record that the decoder refused with {@code error}. */
  final void acceptWithoutValue(
      SourcePartition partition, SourceRecord record, @Nullable String error) {
    heartbeatCount += error == null ? 1 : 0;
    if (setup.read().eventTime().logTimeFromValues()) {
      filterRecord(partition, record, TimeJumpFilter.NO_TIME, null, error);
      return;
    }
    partition.activeOffset = record.nextOffset;
    if (record.timestamp < partition.minFilteredTime) {
      partition.advanceLogTime(record.timestamp);
      emitWithoutValue(record, error, partition.logTime);
    } else {
      filterRecord(partition, record, record.timestamp, null, error);
    }
  }

  /** Consumes a record through the partition's {@link TimeJumpFilter}. */
  final void filterRecord(
      SourcePartition partition,
      SourceRecord record,
      long time,
      @Nullable Object value,
      @Nullable String error) {
    TimeJumpFilter jumps = partition.jumps;
    boolean hasOutput = value != null || error != null || isTombstone(record);

    if (record.logAppendTime && !setup.read().eventTime().logTimeFromValues()) {
      jumps.advanceTrustedTime(time);
    }
    if (hasOutput && (jumps.mustHoldRecord(time) || spilled.hasDecidedRecords())) {
      byte[] decodedValue = value == null ? null : getValueCodec().toBytes(value);
      HeldRecord held = HeldRecord.copyRecord(partition, record, decodedValue, error);
      if (jumps.mustHoldRecord(time)) {
        // An entry without a time can be compacted, and emitCopy takes the time from the value.
        boolean omitsTime =
            setup.read().eventTime().logTimeFromValues() && jumps.isLateBehindDeletion(time);
        holdRecord(partition, held, omitsTime ? TimeJumpFilter.NO_TIME : time);
      } else {
        // It follows the decided records, and its log time must not depend on them.
        emitHeldRecord(
            partition, new TimeJumpFilter.Entry(time, held), jumps.addEmittedRecord(time));
      }
    } else {
      emitDecoded(partition, record, value, error, time, jumps.addEmittedRecord(time));
    }
    if (spilled.hasDecidedRecords()) {
      // The next record must wait, so this one ends the poll.
      pollEndCount = getRecordCount() + 1;
      remainingCount = 1;
    }
  }

  final void emitHeldRecord(SourcePartition partition, TimeJumpFilter.Entry entry, long logTime) {
    if (!spilled.queueRecord(partition.index, entry, logTime)) {
      emitCopy(partition, requireNonNull(entry.record()), entry.time(), logTime);
    }
  }

  /** Emits the oldest spilled record that is decided. */
  final void emitSpilledRecord(IntFunction<SourcePartition> getPartition) {
    SpilledHeldRecords.DecidedRecord record = spilled.removeDecidedRecord();
    if (record != null) {
      emitCopy(
          getPartition.apply(record.id().partition()),
          spilled.removeRecord(record.id()),
          record.time(),
          record.logTime());
    }
  }

  private void holdRecord(SourcePartition partition, HeldRecord record, long time) {
    if (partition.jumps.mustSpillRecord(record)) {
      spilled.spillRecords(partition.index, List.of(record));
      partition.jumps.addEntry(new TimeJumpFilter.Entry(time, record.toStub()));
    } else {
      partition.jumps.addEntry(new TimeJumpFilter.Entry(time, record));
      budget.addBytes(partition, record.getSizeBytes());
    }
    if (partition.jumps.mustCompactRun()) {
      budget.spillRun(partition);
    }
  }

  private void emitCopy(SourcePartition partition, HeldRecord held, long time, long logTime) {
    Object value =
        held.decodedValue() == null ? null : getValueCodec().fromBytes(held.decodedValue());
    SourceRecord record = held.toSourceRecord(partition);
    record.timestamp = time;
    long ownTime =
        value != null && time == TimeJumpFilter.NO_TIME ? extractTime(record, value) : time;
    emitDecoded(partition, record, value, held.error(), ownTime, logTime);
  }

  private void emitDecoded(
      SourcePartition partition,
      SourceRecord record,
      @Nullable Object value,
      @Nullable String error,
      long time,
      long logTime) {
    context.record().origin = partition.origin;
    context.record().offset = partition.offsetBase + record.offset;
    boolean takesEffect = time != TimeJumpFilter.NO_TIME && (value != null || isDeletion(record));
    if (value != null && time == TimeJumpFilter.NO_TIME && logTime == Times.UNKNOWN) {
      rejectRecord(
          record,
          logTime,
          RejectedRecord.Reason.LATE,
          "timestamp=" + time + " is before any log time");
    } else if (takesEffect && partition.clampTime(time) > logTime) {
      rejectRecord(
          record,
          logTime,
          RejectedRecord.Reason.FUTURE,
          "time=%d is a jump from logTime=%d that the following records did not confirm. If such steps are regular, as between unequal clocks, declare withMaxJump"
              .formatted(time, logTime));
    } else if (takesEffect
        && time < logTime
        && logTime == partition.imposedTime
        && takesLogTime()) {
      rejectRecord(
          record,
          logTime,
          RejectedRecord.Reason.LATE,
          "time=%d is behind logTime=%d, which an idle timeout, the discovery of its partition or a repair has set"
              .formatted(time, logTime));
    } else if (value != null) {
      emitValue(record, value, time, logTime);
    } else {
      emitWithoutValue(record, error, logTime);
    }
  }

  private void emitWithoutValue(SourceRecord record, @Nullable String error, long logTime) {
    if (isLateDeletion(record, logTime)) {
      rejectTimestamp(record, record.timestamp, logTime);
      return;
    }
    String detail = isTombstone(record) ? deleteKey(record, logTime) : error;
    if (detail != null) {
      rejectRecord(
          record,
          logTime,
          RejectedRecord.Reason.MALFORMED,
          hasEmptyData(record) ? detail + EMPTY_VALUE_ADVICE : detail);
    }
  }

  /** A deletion takes effect at the log time, and so has the same bound behind it as a version. */
  private boolean isLateDeletion(SourceRecord record, long logTime) {
    EventTime<Object> eventTime = setup.read().eventTime();
    long maxDelayMillis =
        eventTime.kind() == EventTime.Kind.LOG_TIME
            ? setup.rules().maxJumpMillis()
            : eventTime.latenessMillis();
    return isDeletion(record)
        && !eventTime.logTimeFromValues()
        && record.timestamp < Times.subtractMillis(logTime, maxDelayMillis);
  }

  private boolean isDeletion(SourceRecord record) {
    return isTombstone(record) && setup.rules().deletesKeys();
  }

  /** Returns true if a record behind its log time takes effect at that, and not at its own time. */
  private boolean takesLogTime() {
    return setup.read().eventTime().kind() == EventTime.Kind.LOG_TIME
        || setup.rules().feedsVersions();
  }

  private boolean isTombstone(SourceRecord record) {
    return record.valueLength < 0 && record.keyLength >= 0 && setup.rules().detectsTombstones();
  }

  /**
   * Sends a tombstone to the temporal joins. Returns null, or the reason why that is impossible.
   */
  private @Nullable String deleteKey(SourceRecord record, long logTime) {
    KeyDecoder<?> keyDecoder = setup.read().source().getKeyDecoder();
    if (keyDecoder == null || !setup.rules().deletesKeys()) {
      return "it is a tombstone (a key with a null value), which needs a source with a key decoder that feeds the versions of a temporal join, or EventTime.withTombstonesAsHeartbeats()";
    }
    Object key;
    try {
      key = keyDecoder.decoder().decodeValue(record.array, record.keyOffset, record.keyLength);
    } catch (MalformedRecordException exception) {
      return "key of a tombstone: " + exception.getMessage();
    }
    EventTime.Kind kind = setup.read().eventTime().kind();
    if (kind == EventTime.Kind.RECORD_TIMESTAMP || kind == EventTime.Kind.WITHIN_LOG_TIME) {
      checkVersionTime(record.timestamp, logTime);
    }
    context.record().timestamp = logTime;
    context.record().logTime = logTime;
    setup.deletionOutput().accept(requireNonNull(key, "key is null"));
    return null;
  }

  /** Fails the job before a version would take effect at another time than {@code timestamp}. */
  final void checkVersionTime(long timestamp, long logTime) {
    if (checksVersionTimes && timestamp != logTime) {
      throw new IllegalStateException(
          "the record becomes a version of a temporal join, which takes effect at logTime=%d and not at its timestamp=%d. To accept that, add withVersionsAtLogTime() to the source's EventTime. To reject such versions, give it a lateness and a maxSkew of 0. A failing job accepts an update"
              .formatted(logTime, timestamp));
    }
  }

  private Codec<Object> getValueCodec() {
    return Codecs.forType(setup.read().source().getRecordType());
  }

  /** Rejects a record whose {@code timestamp} is too far from the log time of its partition. */
  final void rejectTimestamp(SourceRecord record, long timestamp, long logTime) {
    if (timestamp < 0 && setup.read().eventTime().timestampFunction() == null) {
      rejectRecord(
          record, logTime, RejectedRecord.Reason.MALFORMED, "the log stores no timestamp with it");
      return;
    }
    boolean late = timestamp < logTime;
    long latenessMillis = setup.read().eventTime().latenessMillis();
    if (late
        && timestamp >= Math.max(earlierWatermark, Times.subtractMillis(logTime, latenessMillis))) {
      throw UnknownLateness.createFailure(context.vertex().id(), timestamp);
    }
    rejectRecord(
        record,
        logTime,
        late ? RejectedRecord.Reason.LATE : RejectedRecord.Reason.FUTURE,
        "timestamp="
            + timestamp
            + " is too far "
            + (late ? "behind" : "ahead of")
            + " logTime="
            + logTime
            + (timestamp < earlierWatermark
                ? " and watermark=" + earlierWatermark + " of an earlier, lower lateness"
                : ""));
  }

  /** Returns a count for the name of each reason, also where it is 0. */
  final Map<String, Long> getRejectCounts() {
    var countsByName = new TreeMap<String, Long>();
    for (RejectedRecord.Reason reason : RejectedRecord.Reason.values()) {
      countsByName.put(reason.name(), rejectCounts.getOrDefault(reason, 0L));
    }
    return countsByName;
  }

  private void rejectRecord(
      SourceRecord record, long logTime, RejectedRecord.Reason reason, String detail) {
    if (!output.hasSideOutput(RejectedRecord.TAG)) {
      throw new IllegalStateException(
          "input record is %s: %s. To continue past such records, write the source's getRejects() to a sink. A failing job accepts an update that adds one"
              .formatted(reason.name().toLowerCase(Locale.ROOT), detail));
    }
    rejectCounts.merge(reason, 1L, Long::sum);
    // Before its partition has a log time, a reject takes the log's own timestamp.
    long timestamp =
        logTime != Times.UNKNOWN
            ? logTime
            : Math.clamp(record.timestamp, 0, SourcePartition.MAX_LOG_TIME);
    context.record().timestamp = timestamp;
    context.record().logTime = timestamp;
    byte[] key =
        record.keyLength < 0
            ? null
            : Arrays.copyOfRange(
                record.array, record.keyOffset, record.keyOffset + record.keyLength);
    byte[] value =
        record.valueLength <= 0
            ? new byte[0]
            : Arrays.copyOfRange(
                record.array, record.valueOffset, record.valueOffset + record.valueLength);
    output.emit(
        RejectedRecord.TAG,
        new RejectedRecord(
            context.vertex().id(),
            record.partition,
            context.record().getOffset(),
            key,
            value,
            reason,
            detail));
  }
}
