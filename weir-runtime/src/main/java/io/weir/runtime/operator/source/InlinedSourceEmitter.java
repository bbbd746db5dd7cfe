package io.weir.runtime.operator.source;

import static java.util.Objects.requireNonNull;

import io.weir.api.EventTime;
import io.weir.api.RejectedRecord;
import io.weir.api.connector.SourceCursor;
import io.weir.api.connector.SourceRecord;
import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.runtime.channel.TaskSignals;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.CurrentRecord;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The template that {@link SourceEmitter} copies. It has every call for an accepted record. */
final class InlinedSourceEmitter extends SourceEmitter {
  private final CurrentRecord current;
  private final TaskSignals signals;
  private final Consumer<Object> next;
  private final @Nullable ToLongFunction<Object> timestampFunction;
  private final boolean logTimeFromValues;
  private final long latenessMillis;
  private final long maxSkewMillis;

  InlinedSourceEmitter(
      OperatorContext context, EventTime<Object> eventTime, Emitter.Targets targets) {
    super(context, targets);
    current = context.record();
    signals = context.signals();
    next = targets.main();
    timestampFunction = eventTime.timestampFunction();
    logTimeFromValues = eventTime.logTimeFromValues();
    latenessMillis = eventTime.latenessMillis();
    maxSkewMillis = eventTime.maxSkewMillis();
  }

  @Override
  boolean emitRecords(
      SourcePartition partition, SourceCursor cursor, SourceRecord record, Decoder<Object> decoder)
      throws IOException {
    while (cursor.advanceRecord()) {
      if (!emitRecord(partition, record, decoder)) {
        return false;
      }
    }
    return true;
  }

  @Override
  boolean emitRecord(SourcePartition partition, SourceRecord record, Decoder<Object> decoder) {
    partition.nextOffset = record.nextOffset;
    if (!logTimeFromValues) {
      partition.advanceLogTime(record.timestamp);
    }
    if (record.valueLength > 0) {
      current.origin = partition.origin;
      current.offset = record.offset;
      try {
        emitValue(
            partition,
            record,
            decoder.decodeValue(record.array, record.valueOffset, record.valueLength));
      } catch (MalformedRecordException exception) {
        rejectRecord(
            partition,
            record,
            RejectedRecord.Reason.MALFORMED,
            String.valueOf(exception.getMessage()));
      }
    }
    return --remainingCount > 0 && !signals.mustYield();
  }

  private void emitValue(SourcePartition partition, SourceRecord record, Object value) {
    long timestamp =
        timestampFunction == null ? partition.logTime : timestampFunction.applyAsLong(value);
    if (logTimeFromValues) {
      partition.advanceLogTime(timestamp);
    }
    long logTime = partition.logTime;
    if (timestamp < logTime - latenessMillis
        || (timestamp > logTime && timestamp - logTime > maxSkewMillis)) {
      rejectTimestamp(partition, record, timestamp);
    } else {
      current.timestamp = timestamp;
      current.logTime = logTime;
      next.accept(requireNonNull(value, "result is null"));
    }
  }
}
