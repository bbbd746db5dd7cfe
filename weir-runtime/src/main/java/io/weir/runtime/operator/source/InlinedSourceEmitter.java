package io.weir.runtime.operator.source;

import static java.util.Objects.requireNonNull;

import io.weir.api.EventTime;
import io.weir.api.connector.SourceCursor;
import io.weir.api.connector.SourceRecord;
import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.runtime.channel.TaskSignals;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Times;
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
  private final EventTime.Kind kind;
  private final long maxJumpMillis;

  InlinedSourceEmitter(SourceSetup setup) {
    super(setup);
    OperatorContext context = setup.context();
    EventTime<Object> eventTime = setup.read().eventTime();
    current = context.record();
    signals = context.signals();
    next = setup.targets().main();
    timestampFunction = eventTime.timestampFunction();
    logTimeFromValues = eventTime.logTimeFromValues();

    kind = eventTime.kind();
    maxJumpMillis = setup.rules().maxJumpMillis();
    latenessMillis =
        kind == EventTime.Kind.UNDECLARED ? Long.MAX_VALUE : eventTime.latenessMillis();
    maxSkewMillis = eventTime.maxSkewMillis();
  }

  @Override
  boolean emitRecords(
      SourcePartition partition, SourceCursor cursor, SourceRecord record, Decoder<Object> decoder)
      throws IOException {
    partition.jumps.extendBypass();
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

    current.origin = partition.origin;
    current.offset = partition.offsetBase + record.offset;
    if (record.valueLength > 0 || hasEmptyData(record)) {
      partition.activeOffset = record.nextOffset;
      try {
        // A value escapes in the filter, which a partition's first records pass. A second call site
        // of the decoder lets the JIT compiler still remove the allocations of the other values.
        if (partition.minFilteredTime == TimeJumpFilter.NO_TIME) {
          filterValue(partition, record, decoder);
        } else {
          acceptValue(
              partition,
              record,
              decoder.decodeValue(record.array, record.valueOffset, record.valueLength));
        }
      } catch (MalformedRecordException exception) {
        acceptWithoutValue(partition, record, String.valueOf(exception.getMessage()));
      }
    } else {
      acceptWithoutValue(partition, record, null);
    }
    return --remainingCount > 0 && !signals.mustYield();
  }

  private void filterValue(SourcePartition partition, SourceRecord record, Decoder<Object> decoder)
      throws MalformedRecordException {
    Object value = decoder.decodeValue(record.array, record.valueOffset, record.valueLength);
    filterRecord(partition, record, extractTime(record, value), value, null);
  }

  @Override
  long extractTime(SourceRecord record, Object value) {
    requireNonNull(value, "result is null");
    return logTimeFromValues && timestampFunction != null
        ? timestampFunction.applyAsLong(value)
        : record.timestamp;
  }

  private void acceptValue(SourcePartition partition, SourceRecord record, Object value) {
    long time = extractTime(record, value);
    if (time < partition.minFilteredTime) {
      partition.advanceLogTime(time);
      emitValue(record, value, time, partition.logTime);
    } else {
      filterRecord(partition, record, time, value, null);
    }
  }

  @Override
  void emitValue(SourceRecord record, Object value, long time, long logTime) {
    long timestamp =
        logTimeFromValues
            ? time
            : timestampFunction != null
                ? timestampFunction.applyAsLong(value)
                : findLogTimestamp(time, logTime);
    if (timestamp < logTime
        ? timestamp < Math.max(minTimestamp, Times.subtractMillis(logTime, latenessMillis))
        : timestampFunction != null && timestamp - Math.max(0, logTime) > maxSkewMillis) {
      rejectTimestamp(record, timestamp, logTime);
    } else {
      checkVersionTime(timestamp, logTime);
      current.timestamp = timestamp;
      current.logTime = logTime;
      next.accept(value);
    }
  }

  /**
   * Returns the timestamp of a record that has {@code time} in the log. A negative time is a
   * missing one, and gets a timestamp that is always rejected unless the job needs none.
   */
  private long findLogTimestamp(long time, long logTime) {
    if (kind == EventTime.Kind.UNDECLARED) {
      return Math.clamp(time, 0, SourcePartition.MAX_LOG_TIME);
    }
    if (kind == EventTime.Kind.LOG_TIME
        && (maxJumpMillis == Long.MAX_VALUE || (time >= 0 && time >= logTime - maxJumpMillis))) {
      return logTime;
    }
    return time < 0 ? Long.MIN_VALUE : time;
  }
}
