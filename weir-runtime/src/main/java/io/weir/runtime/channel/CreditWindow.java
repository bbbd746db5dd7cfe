package io.weir.runtime.channel;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Sizes the credit of a task's input channels to the time that the task needs to consume it. */
public final class CreditWindow {
  /** The smallest window, which holds two fragments with their overhead. */
  public static final int MIN_BYTES = 512;

  private static final int SLOW_CONSUMER_BYTES = 16 * 1024;

  /** 16 KiB are seconds of calls, which ordered results wait for. See journal/async-calls.md. */
  private static final int CALLER_BYTES = 1024;

  private static final int MAX_BYTES = 512 * 1024;
  private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /**
   * Between hosts, the window also covers the delays of the network. One channel without credit
   * stops its whole producer, so the slowest grant counts. See journal/scale.md.
   */
  private static final long NETWORK_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(175);

  private static final int NETWORK_MAX_BYTES = 4 * 1024 * 1024;
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final int channelCount;
  private final LongSupplier memoryBytes;
  private final int transportMaxBytes;
  private final long queueNanos;
  private final DrainLimit drainLimit;
  private boolean hasDrainLimit = true;
  private int slowConsumerBytes = SLOW_CONSUMER_BYTES;
  private int maxBytes;
  private int windowBytes;

  /** Like {@code windowBytes}, without its lower bound. */
  private int targetBytes;

  private long reserveBytes;
  private long reservedBytes;
  private long consumedBytes;
  private long sampleBytes;
  private long sampleNanos;

  /** Creates the window of {@code channelCount} channels that share {@code memoryBytes}. */
  public CreditWindow(LongSupplier memoryBytes, int channelCount, boolean spansHosts) {
    this.channelCount = Math.max(1, channelCount);
    this.drainLimit = new DrainLimit(this.channelCount);
    this.memoryBytes = memoryBytes;
    this.transportMaxBytes = spansHosts ? NETWORK_MAX_BYTES : MAX_BYTES;
    this.queueNanos = spansHosts ? NETWORK_QUEUE_NANOS : QUEUE_NANOS;
    this.windowBytes = 4 * SLOW_CONSUMER_BYTES;
    updateMaxBytes();
  }

  /**
   * Accounts for time in which the task was busy or backpressured. Idle time does not lower its
   * rate. Returns true if the channels must call {@link InputChannel#revokeExcessCredit}.
   */
  public boolean addActiveTime(long nanos) {
    updateMaxBytes();
    sampleNanos += nanos;
    if (sampleNanos >= SAMPLE_NANOS) {
      long sampledBytes = sampleBytes * queueNanos / sampleNanos / channelCount;
      targetBytes = computeAverageBytes(targetBytes, sampledBytes, 0);
      windowBytes = computeAverageBytes(windowBytes, sampledBytes, slowConsumerBytes);
      sampleBytes = 0;
      sampleNanos = 0;
    } else {
      // A task that is rarely active completes few samples. This is the least that one can yield.
      windowBytes =
          Math.clamp(
              sampleBytes * queueNanos / SAMPLE_NANOS / channelCount / 2, windowBytes, maxBytes);
    }
    return hasDrainLimit && drainLimit.addActiveTime(nanos);
  }

  /** Returns the task's rate in its last second of activity, or -1 if that is not measured. */
  public long getBytesPerSecond() {
    return drainLimit.getBytesPerSecond();
  }

  /** Returns the input that all channels may hold by the time of its consumption, or 0. */
  public long getDrainLimitBytes() {
    return hasDrainLimit ? drainLimit.getTotalBytes() : 0;
  }

  /** Takes a predecessor's {@link #getDrainLimitBytes}, before the first grant. */
  public void restoreDrainLimit(long byteCount) {
    drainLimit.restoreTotalBytes(byteCount);
  }

  /** Lets each channel start with the window of a slow consumer, before the first grant. */
  public void skipSlowStart() {
    drainLimit.restoreTotalBytes(
        Math.max(drainLimit.getTotalBytes(), (long) SLOW_CONSUMER_BYTES * channelCount));
  }

  /** Declares, before the first grant, that the task only stores its input, as a sink does. */
  public void removeDrainLimit() {
    hasDrainLimit = false;
  }

  /** Declares, before the first grant, that each record causes the call of a service. */
  public void adaptToCalls() {
    slowConsumerBytes = CALLER_BYTES;
    windowBytes = Math.min(windowBytes, CALLER_BYTES);
  }

  /** Lets the channels queue {@code byteCount} more, once, while the task cannot consume. */
  public void openReserve(long byteCount) {
    reserveBytes = byteCount;
  }

  /** Leaves as much reserve as has been used, for what arrives while the task catches up. */
  public void closeReserve() {
    reserveBytes = Math.min(reserveBytes, 2 * reservedBytes);
  }

  private void updateMaxBytes() {
    maxBytes = Math.clamp(memoryBytes.getAsLong() / channelCount, MIN_BYTES, transportMaxBytes);
    windowBytes = Math.min(windowBytes, maxBytes);
  }

  /** Returns the next value of a moving average. {@code maxBytes} overrides {@code minBytes}. */
  private int computeAverageBytes(int averageBytes, long sampledBytes, int minBytes) {
    return Math.clamp((averageBytes + sampledBytes) / 2, Math.min(minBytes, maxBytes), maxBytes);
  }

  /**
   * The window of one channel. It grows with the channel's fraction of the task's input, so that a
   * producer with a frequent key has credit for as long as the others.
   */
  final class Share {
    private final DrainLimit.Counter drainCounter = drainLimit.new Counter();
    private long sampleStartBytes = consumedBytes;
    private long channelBytes;

    /** The channel's rate divided by the mean of all channels. */
    private double weight = 1;

    /**
     * Returns true if the reserve takes a frame that stands for {@code byteCount} of input. Its
     * credit then returns at once.
     */
    boolean reserveFrame(int byteCount) {
      if (reservedBytes + byteCount > reserveBytes) {
        return false;
      }
      reservedBytes += byteCount;
      drainCounter.addBytes(byteCount);
      return true;
    }

    void addConsumedBytes(int byteCount) {
      drainCounter.addBytes(byteCount);
      sampleBytes += byteCount;
      consumedBytes += byteCount;
      channelBytes += byteCount;
      long totalBytes = consumedBytes - sampleStartBytes;
      if (totalBytes >= (long) windowBytes * channelCount) {
        weight = (weight + (double) channelBytes * channelCount / totalBytes) / 2;
        sampleStartBytes = consumedBytes;
        channelBytes = 0;
      }
    }

    /** Returns the input that the channel may hold, by the time that its consumption takes. */
    int getDrainLimitBytes() {
      return hasDrainLimit
          ? Math.clamp(drainCounter.getLimitBytes(), MIN_BYTES, Integer.MAX_VALUE)
          : Integer.MAX_VALUE;
    }

    /** Returns the window without regard to {@link #getDrainLimitBytes}. */
    int getWindowBytes() {
      return (int) Math.clamp(weight * targetBytes, windowBytes, maxBytes);
    }
  }
}
