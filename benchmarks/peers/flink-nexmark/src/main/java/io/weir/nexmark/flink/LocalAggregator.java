package io.weir.nexmark.flink;

import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/**
 * Aggregates before a shuffle, which Flink's SQL planner does and its DataStream API does not. It is
 * flushed before each barrier and watermark, and so has no state.
 */
abstract class LocalAggregator<T, A> extends AbstractStreamOperator<A>
    implements OneInputStreamOperator<T, A> {
  private static final long serialVersionUID = 1;

  private final long paneMillis;
  private long paneStart;

  LocalAggregator(long paneMillis) {
    this.paneMillis = paneMillis;
  }

  abstract void addRecord(T record, long timestamp, long paneStart);

  abstract void flushAggregates();

  @Override
  public final void processElement(StreamRecord<T> element) {
    long timestamp = element.getTimestamp();
    if (timestamp < paneStart || timestamp >= paneStart + paneMillis) {
      paneStart = timestamp - timestamp % paneMillis;
    }
    addRecord(element.getValue(), timestamp, paneStart);
  }

  @Override
  public final void processWatermark(Watermark watermark) throws Exception {
    flushAggregates();
    super.processWatermark(watermark);
  }

  @Override
  public final void prepareSnapshotPreBarrier(long checkpointId) {
    flushAggregates();
  }

  final void emitAggregate(A aggregate, long timestamp) {
    output.collect(new StreamRecord<>(aggregate, timestamp));
  }
}
