package io.weir.nexmark.flink;

import io.weir.nexmark.model.Event;
import io.weir.nexmark.model.Generator;
import io.weir.nexmark.model.Metering;
import io.weir.nexmark.model.Query;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/**
 * Turns each number of a sequence source into a block of events with timestamps, so that the source
 * framework costs almost nothing per event. Each subtask's range of numbers is one partition.
 */
final class GeneratorOperator extends AbstractStreamOperator<Event>
    implements OneInputStreamOperator<Long, Event> {
  private static final long serialVersionUID = 1;
  private static final long WATERMARK_INTERVAL_MILLIS = 200;

  private final Query query;
  private final long endOffset;

  /** The timestamp of the event before the last watermark. */
  private long watermarkTimestamp;

  GeneratorOperator(Query query, long endOffset) {
    this.query = query;
    this.endOffset = endOffset;
  }

  @Override
  public void processElement(StreamRecord<Long> element) {
    long position = element.getValue() * Generator.BLOCK_SIZE;
    int partition = (int) (position / endOffset);
    long startOffset = position % endOffset;
    var record = new StreamRecord<Event>(null);
    long timestamp = 0;
    for (int index = 0; index < Generator.BLOCK_SIZE; index++) {
      Event event = Generator.createEvent(partition, startOffset + index);
      timestamp = event.getTimestamp();
      output.collect(record.replace(event, query.isStandard() ? timestamp : Metering.computeEventTime(query, event)));
    }
    if (timestamp >= watermarkTimestamp + WATERMARK_INTERVAL_MILLIS) {
      watermarkTimestamp = timestamp;
      long watermark = Metering.computeLogTime(query, timestamp) - Metering.getLateness(query).toMillis() - 1;
      output.emitWatermark(new Watermark(watermark));
    }
  }
}
