package gridcheck.workload;

import gridcheck.job.JobParameters;
import java.util.stream.LongStream;

/**
 * The size of a run: {@code readingCount} readings at {@code rate} per second, from epoch time
 * {@code startMs}.
 */
public record WorkloadContext(
    JobParameters job,
    long seed,
    long startMs,
    long readingCount,
    long rate,
    int meterCount,
    int feederCount,
    int readingPartitionCount) {

  public WorkloadContext {
    if (startMs < 0 || readingCount < 1 || rate < 1 || meterCount < 1 || feederCount < 1) {
      throw new IllegalArgumentException(
          "readings="
              + readingCount
              + ", rate="
              + rate
              + ", meters="
              + meterCount
              + " and feeders="
              + feederCount
              + " must be positive, and start-ms="
              + startMs
              + " not negative");
    }
  }

  public long getDurationMs() {
    return Math.ceilDiv(Math.multiplyExact(readingCount, 1000), rate);
  }

  /** Returns the starts of the windows with readings that close during the load. */
  public LongStream streamClosingWindowStarts() {
    return LongStream.iterate(
        job.getWindowStart(startMs),
        start -> job.getCloseTime(start) <= getEndMs(),
        start -> start + job.windowMs());
  }

  /** Records scheduled at or after this time are not sent. */
  public long getEndMs() {
    return startMs + getDurationMs();
  }
}
