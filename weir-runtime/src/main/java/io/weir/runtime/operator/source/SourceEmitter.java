package io.weir.runtime.operator.source;

import io.weir.api.EventTime;
import io.weir.api.RejectedRecord;
import io.weir.api.connector.SourceCursor;
import io.weir.api.connector.SourceRecord;
import io.weir.api.graph.Operation;
import io.weir.api.io.Decoder;
import io.weir.runtime.operator.ClassCopies;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.operator.OperatorContext;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Decodes a source's records, assigns their times, and emits or rejects them. */
abstract class SourceEmitter {
  private static final ClassCopies COPIES =
      new ClassCopies(MethodHandles.lookup(), InlinedSourceEmitter.class);
  private static final int RECORDS_PER_POLL = 256;

  private final OperatorContext context;
  private final Emitter output;

  /** The records that the current poll can still take. */
  int remainingCount;

  private long pollEndCount;

  SourceEmitter(OperatorContext context, Emitter.Targets targets) {
    this.context = context;
    this.output = new Emitter(context.record(), targets);
  }

  static SourceEmitter createEmitter(
      OperatorContext context, Operation.Read<Object> read, Emitter.Targets targets) {
    EventTime<Object> eventTime = read.eventTime();
    List<Class<?>> calledClasses =
        List.of(
            read.source().getClass(),
            read.source().getRecordType(),
            eventTime.timestampFunction() == null
                ? Void.class
                : eventTime.timestampFunction().getClass(),
            targets.main().getClass());
    return (SourceEmitter) COPIES.createInstance(calledClasses, context, eventTime, targets);
  }

  /** Implements {@link io.weir.api.connector.SourceOutput#emitRecord}. */
  abstract boolean emitRecord(
      SourcePartition partition, SourceRecord record, Decoder<Object> decoder);

  /** Implements {@link io.weir.api.connector.SourceOutput#emitRecords}. */
  abstract boolean emitRecords(
      SourcePartition partition, SourceCursor cursor, SourceRecord record, Decoder<Object> decoder)
      throws IOException;

  final void startPoll() {
    pollEndCount = getRecordCount() + RECORDS_PER_POLL;
    remainingCount = RECORDS_PER_POLL;
  }

  final long getRecordCount() {
    return pollEndCount - remainingCount;
  }

  /** Rejects a record whose {@code timestamp} is too far from the log time of its partition. */
  final void rejectTimestamp(SourcePartition partition, SourceRecord record, long timestamp) {
    boolean late = timestamp < partition.logTime;
    rejectRecord(
        partition,
        record,
        late ? RejectedRecord.Reason.LATE : RejectedRecord.Reason.FUTURE,
        "timestamp="
            + timestamp
            + " is too far "
            + (late ? "behind" : "ahead of")
            + " logTime="
            + partition.logTime);
  }

  final void rejectRecord(
      SourcePartition partition, SourceRecord record, RejectedRecord.Reason reason, String detail) {
    if (!output.hasSideOutput(RejectedRecord.TAG)) {
      throw new IllegalStateException(
          "input record is %s: %s. To continue past such records, consume the source's getRejects(). A failing job accepts an update that adds getRejects().discard()"
              .formatted(reason.name().toLowerCase(Locale.ROOT), detail));
    }
    context.record().timestamp = partition.logTime;
    context.record().logTime = partition.logTime;
    byte[] key =
        record.keyLength < 0
            ? null
            : Arrays.copyOfRange(
                record.array, record.keyOffset, record.keyOffset + record.keyLength);
    byte[] value =
        Arrays.copyOfRange(
            record.array, record.valueOffset, record.valueOffset + record.valueLength);
    output.emit(
        RejectedRecord.TAG,
        new RejectedRecord(
            context.vertex().id(), record.partition, record.offset, key, value, reason, detail));
  }
}
