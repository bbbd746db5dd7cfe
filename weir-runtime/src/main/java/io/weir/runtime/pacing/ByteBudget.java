package io.weir.runtime.pacing;

import java.util.concurrent.TimeUnit;

/**
 * Chooses how many bytes of output windows may fire between two snapshots. A close then is a
 * sequence of checkpoints, whose firing, writing and publishing overlap. Without a limit, a slow
 * checkpoint lets more output accumulate, which makes the next one slower still.
 */
public final class ByteBudget {
  /** One upload to an object store carries about 100 MB/s. */
  private static final double INITIAL_BYTES_PER_NANO = 0.1;

  /** A lower measured rate is mostly latency, which a smaller checkpoint would not reduce. */
  private static final double MIN_BYTES_PER_NANO = INITIAL_BYTES_PER_NANO / 4;

  private static final long MIN_SAMPLE_BYTES = 512 * 1024;

  /** Keeps the slowest stage busy, and lets a measurement exceed the previous rate. */
  private static final double RATE_FACTOR = 1.5;

  /** Applies at the start of a close if no other output waits, so that publication starts early. */
  private static final long MIN_WINDOWED_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /**
   * Amortizes a checkpoint's round trips and the deltas of the open windows, and lets the tasks
   * fill their chunks.
   */
  private static final long MAX_WINDOWED_DURATION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int uploadCount;
  private double writeBytesPerNano;
  private double publishBytesPerNano;

  /** The usual time from a checkpoint's start until it is durable. */
  private long durationNanos;

  private long windowedDurationNanos = MIN_WINDOWED_DURATION_NANOS;
  private boolean hasDirectOutput = true;

  /** The constants apply to each of the {@code uploadCount} objects of a checkpoint. */
  public ByteBudget(int uploadCount) {
    this.uploadCount = uploadCount;
    writeBytesPerNano = uploadCount * INITIAL_BYTES_PER_NANO;
    publishBytesPerNano = writeBytesPerNano;
  }

  /**
   * Takes the measurements of a durable checkpoint. Its {@code newDurationNanos} counts less if
   * firing may have lengthened it.
   */
  public void recordCheckpoint(Workload workload, Transfer write, long newDurationNanos) {
    hasDirectOutput = workload.hasDirectOutput();
    durationNanos += (newDurationNanos - durationNanos) / (workload.hasFired() ? 128 : 4);
    windowedDurationNanos =
        workload.hasFired()
            ? Math.min(MAX_WINDOWED_DURATION_NANOS, (long) (RATE_FACTOR * windowedDurationNanos))
            : MIN_WINDOWED_DURATION_NANOS;
    writeBytesPerNano = updateRate(writeBytesPerNano, write);
    publishBytesPerNano = updateRate(publishBytesPerNano, workload.published());
  }

  /** Returns the budget that the tasks of one vertex share. */
  public long getBudgetBytes(long minIntervalNanos) {
    double bytesPerNano =
        Math.max(
            uploadCount * MIN_BYTES_PER_NANO, Math.min(writeBytesPerNano, publishBytesPerNano));
    long nanos =
        Math.max(minIntervalNanos, hasDirectOutput ? durationNanos : windowedDurationNanos);
    return (long) (RATE_FACTOR * bytesPerNano * nanos);
  }

  private double updateRate(double bytesPerNano, Transfer sample) {
    if (sample.byteCount() < uploadCount * MIN_SAMPLE_BYTES) {
      return bytesPerNano;
    }
    // The harmonic mean at most doubles the rate.
    return 2 / (1 / bytesPerNano + (double) sample.nanos() / sample.byteCount());
  }
}
