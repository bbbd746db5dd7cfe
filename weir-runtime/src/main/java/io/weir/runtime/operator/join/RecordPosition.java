package io.weir.runtime.operator.join;

import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;

/** The log time and the input position of a record that waits in a temporal join. */
public record RecordPosition(long logTime, int origin, long offset) {
  public static final RecordPosition NONE = new RecordPosition(Times.UNKNOWN, Origins.NONE, 0);

  /** Returns the first record with the highest log time, or {@link #NONE} if {@code end} is 0. */
  static RecordPosition findLatestRecord(byte[] records, int end) {
    if (end == 0) {
      return NONE;
    }
    int latestStart = 0;
    for (int start = 0; start < end; start += Records.getLength(records, start)) {
      if (Records.getLogTime(records, start) > Records.getLogTime(records, latestStart)) {
        latestStart = start;
      }
    }
    return new RecordPosition(
        Records.getLogTime(records, latestStart),
        Records.getOrigin(records, latestStart),
        Records.getOffset(records, latestStart));
  }
}
