package io.weir.protocol.concurrent;

import org.jspecify.annotations.Nullable;

/**
 * A process's cumulative use of the processors, with 0 for what the system does not measure.
 *
 * @param sampleNanos the process's monotonic time
 * @param processNanos the CPU time of all its threads
 * @param loopNanos the CPU time of its event-loop threads
 * @param loopWaitNanos the time in which those were runnable, and waited for a processor
 * @param machine null if the system does not measure it, and until an upgrade is finalized
 */
public record CpuTimes(
    long sampleNanos,
    long processNanos,
    long loopNanos,
    long loopWaitNanos,
    @Nullable MachineTimes machine) {
  public CpuTimes(long sampleNanos, long processNanos, long loopNanos, long loopWaitNanos) {
    this(sampleNanos, processNanos, loopNanos, loopWaitNanos, null);
  }
}
