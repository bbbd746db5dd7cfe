package io.weir.state.keyed;

import io.weir.state.memory.NativeMemory;

/**
 * Extrapolates a worker's state memory to the end of one drain, which frees its namespace. A flush
 * needs memory itself and retains that namespace, so it must start early or not at all.
 */
final class DrainForecast {
  private static final double MIN_OBSERVED_PROGRESS = 1.0 / 16;

  final Namespace namespace;
  private final NativeMemory memory;
  private final double startProgress;
  private final long startBytes;

  DrainForecast(Namespace namespace, NativeMemory memory) {
    this.namespace = namespace;
    this.memory = memory;
    startProgress = namespace.layers.drain.getProgress();
    startBytes = memory.getUsedBytes();
  }

  boolean exceedsBudget() {
    double progress = namespace.layers.drain.getProgress();
    if (progress - startProgress < MIN_OBSERVED_PROGRESS) {
      return memory.isNearlyFull();
    }
    long usedBytes = memory.getUsedBytes();
    double growthBytes =
        Math.max(0, usedBytes - startBytes) * (1 - progress) / (progress - startProgress);
    return usedBytes + growthBytes > memory.getBudgetBytes();
  }
}
