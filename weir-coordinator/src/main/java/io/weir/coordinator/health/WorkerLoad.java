package io.weir.coordinator.health;

import io.weir.protocol.concurrent.CpuTimes;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.control.StallMeter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** How much processor time one worker has recently used, and how much it was denied. */
public final class WorkerLoad {
  /** A stall score decays within 500 ms, so one says little. */
  private static final long STALL_WINDOW_MILLIS = 3000;

  /** Spans the gaps in the heartbeats of most starved workers. */
  private static final long STARVATION_WINDOW_MILLIS = 10_000;

  private static final long CPU_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** Below this load, the wait for a processor is mostly the latency of a wake-up. */
  private static final double MIN_RUNNABLE_THREADS = 0.1;

  /**
   * A worker's averages over an interval.
   *
   * @param processCores the CPU time of all threads, per time
   * @param runnableThreads the event-loop threads that ran or waited for a processor
   * @param cpuShare the part of those that ran, or 1 if there were too few to tell
   */
  public record Usage(double processCores, double runnableThreads, double cpuShare) {
    public static final Usage IDLE = new Usage(0, 0, 1);

    public static Usage computeUsage(CpuTimes start, CpuTimes end) {
      double elapsedNanos = (double) Math.max(1, end.sampleNanos() - start.sampleNanos());
      double running = (double) (end.loopNanos() - start.loopNanos()) / elapsedNanos;
      double waiting = (double) (end.loopWaitNanos() - start.loopWaitNanos()) / elapsedNanos;
      return new Usage(
          (double) (end.processNanos() - start.processNanos()) / elapsedNanos,
          running + waiting,
          running + waiting < MIN_RUNNABLE_THREADS ? 1 : running / (running + waiting));
    }
  }

  private final MachineLoad machine = new MachineLoad();
  private long heartbeatMillis;
  private long lastStallMillis = Long.MIN_VALUE;
  private long lastStarvationMillis = Long.MIN_VALUE;
  private long stallStartMillis = Long.MAX_VALUE;
  private long starvationStartMillis = Long.MAX_VALUE;
  private @Nullable CpuTimes windowStart;
  private Usage usage = Usage.IDLE;

  void recordHeartbeat(ControlMessage.Heartbeat heartbeat, long nowMillis) {
    heartbeatMillis = nowMillis;
    int score = heartbeat.stallScore();
    lastStallMillis = score > 0 ? nowMillis : lastStallMillis;
    stallStartMillis = score > 0 ? Math.min(stallStartMillis, nowMillis) : Long.MAX_VALUE;
    starvationStartMillis =
        score >= StallMeter.STARVED_SCORE
            ? Math.min(starvationStartMillis, nowMillis)
            : Long.MAX_VALUE;
    lastStarvationMillis = isStarved() ? nowMillis : lastStarvationMillis;
    CpuTimes times = heartbeat.cpuTimes();
    if (windowStart == null) {
      windowStart = times;
    } else if (times.sampleNanos() - windowStart.sampleNanos() >= CPU_WINDOW_NANOS) {
      usage = Usage.computeUsage(windowStart, times);
      machine.recordInterval(windowStart, times, usage.cpuShare());
      windowStart = times;
    }
  }

  public MachineLoad getMachine() {
    return machine;
  }

  public Usage getUsage() {
    return usage;
  }

  /** Returns true if the process runs less than a third of the time. */
  public boolean isStarved() {
    return starvationStartMillis != Long.MAX_VALUE;
  }

  /** Returns true if all scores of the last {@link #STALL_WINDOW_MILLIS} show starvation. */
  public boolean isPersistentlyStarved() {
    return isStarved() && lastStallMillis - starvationStartMillis >= STALL_WINDOW_MILLIS;
  }

  public boolean wasRecentlyStarved(long nowMillis) {
    return lastStarvationMillis >= nowMillis - STARVATION_WINDOW_MILLIS;
  }

  public boolean hasRecentStall(long nowMillis) {
    return lastStallMillis > nowMillis - STALL_WINDOW_MILLIS;
  }

  /** Returns true if this worker has reported since the current stalls of {@code other} began. */
  public boolean hasReportedSinceStallOf(WorkerLoad other) {
    return heartbeatMillis >= other.stallStartMillis;
  }
}
