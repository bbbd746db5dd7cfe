package io.weir.runtime.operator.join;

import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;

/**
 * Keeps a join's watermark behind the waiting records that were accepted before an update lowered
 * the lateness, until they are released.
 */
final class OutputTimeLimit {
  private final long latenessMillis;
  private long maxOutputTime = Times.END;
  private long lastLogTime = Times.UNKNOWN;

  OutputTimeLimit(long latenessMillis) {
    this.latenessMillis = latenessMillis;
  }

  void addRestoredRecords(byte[] records) {
    for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
      long deadline = Times.addMillis(Records.getTimestamp(records, start), latenessMillis);
      long logTime = Records.getLogTime(records, start);
      if (deadline < logTime) {
        maxOutputTime = Math.min(maxOutputTime, deadline);
        lastLogTime = Math.max(lastLogTime, logTime);
      }
    }
  }

  /** Returns the highest output time, given that no record below {@code releasedTime} waits. */
  long limitTime(long releasedTime) {
    return releasedTime > lastLogTime ? releasedTime : Math.min(releasedTime, maxOutputTime);
  }
}
