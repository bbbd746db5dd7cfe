package gridcheck.workload.measured;

import gridcheck.workload.Delivery;
import gridcheck.workload.InputRecord;
import gridcheck.workload.PartitionSource;

/**
 * A partition that is silent in [{@code startMs}, {@code endMs}). The records of that range are
 * sent at {@code endMs} with {@code delivery} and their original timestamps.
 */
record DelayedSource(PartitionSource source, long startMs, long endMs, Delivery delivery)
    implements PartitionSource {
  @Override
  public InputRecord nextRecord() {
    InputRecord record = source.nextRecord();
    if (record == null || isHeartbeatEnabled(record.sendTimeMs())) {
      return record;
    }
    return new InputRecord(endMs, record.timestampMs(), record.key(), record.value(), delivery);
  }

  @Override
  public boolean isHeartbeatEnabled(long timeMs) {
    return timeMs < startMs || timeMs >= endMs;
  }
}
