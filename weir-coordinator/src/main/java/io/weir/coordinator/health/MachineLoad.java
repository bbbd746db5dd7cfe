package io.weir.coordinator.health;

import io.weir.protocol.concurrent.CpuTimes;
import io.weir.protocol.concurrent.MachineTimes;
import java.util.concurrent.TimeUnit;

/**
 * The moving averages of the processors of one worker's machine. Its workers report the same
 * counters, and only their own threads' waits differ. See journal/contention.md.
 */
public final class MachineLoad {
  /** Below this share of the processor time that it wants, a machine is contended. */
  public static final double MIN_CPU_SHARE = 0.8;

  /** Longer than the burst of a window close. */
  private static final double TIME_CONSTANT_MILLIS = 15_000;

  /** On a machine that is idle for longer, the wait for a processor is mostly that of a wake-up. */
  private static final double MAX_SATURATED_IDLE_SHARE = 0.1;

  /** A machine that is idle for less has no room for another region. */
  private static final double MIN_SPARE_IDLE_SHARE = 0.25;

  // Each interval's part of these sums decays with its age.
  private double elapsedMillis;
  private double busyMillis;
  private double stealMillis;
  private double idleMillis;

  /** The time that the worker's threads have lost to other threads on a saturated machine. */
  private double queuedMillis;

  /** {@code loopShare} is the {@link WorkerLoad.Usage#cpuShare} of the same interval. */
  void recordInterval(CpuTimes start, CpuTimes end, double loopShare) {
    if (start.machine() instanceof MachineTimes first
        && end.machine() instanceof MachineTimes last) {
      long intervalMillis = TimeUnit.NANOSECONDS.toMillis(end.sampleNanos() - start.sampleNanos());
      // A counter can fall, as iowait does, or after the migration of a virtual machine.
      long busy = Math.max(0, last.busyMillis() - first.busyMillis());
      long steal = Math.max(0, last.stealMillis() - first.stealMillis());
      long idle = Math.max(0, last.idleMillis() - first.idleMillis());
      boolean saturated = idle < MAX_SATURATED_IDLE_SHARE * (busy + steal + idle);
      double decay = StrictMath.exp(-intervalMillis / TIME_CONSTANT_MILLIS);
      elapsedMillis = decay * elapsedMillis + intervalMillis;
      busyMillis = decay * busyMillis + busy;
      stealMillis = decay * stealMillis + steal;
      idleMillis = decay * idleMillis + idle;
      queuedMillis = decay * queuedMillis + (saturated ? (1 - loopShare) * intervalMillis : 0);
    }
  }

  /**
   * Returns the part of the wanted processor time that neither the hypervisor nor other threads
   * have taken, or 1 without a measurement.
   */
  public double getCpuShare() {
    return busyMillis == 0 ? 1 : Math.min(getGrantedShare(), 1 - queuedMillis / elapsedMillis);
  }

  /** Returns true if the hypervisor alone makes the machine contended, also for an idle worker. */
  public boolean hasHighStealTime() {
    return busyMillis > 0 && getGrantedShare() < MIN_CPU_SHARE;
  }

  /** Returns true if the machine was measured, is not contended, and has that many idle cores. */
  public boolean hasSpareCores(double coreCount) {
    return getCpuShare() >= MIN_CPU_SHARE
        && idleMillis > MIN_SPARE_IDLE_SHARE * (busyMillis + stealMillis + idleMillis)
        && idleMillis > coreCount * elapsedMillis;
  }

  private double getGrantedShare() {
    return busyMillis / (busyMillis + stealMillis);
  }
}
