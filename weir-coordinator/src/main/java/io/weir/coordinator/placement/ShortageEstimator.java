package io.weir.coordinator.placement;

import java.util.ArrayDeque;
import java.util.Deque;

/** Estimates from an attempt's recent windows how many more cores would stop its lag's growth. */
final class ShortageEstimator {
  /** Together they span a window close, and the median ignores three that are outliers. */
  private static final int WINDOW_COUNT = 7;

  /** Exceeds the lag that a window close leaves in a region with enough cores. */
  private static final double MIN_LAG_SECONDS = 5;

  /**
   * A region that reads less than its input divided by this spends its CPU time on other work, such
   * as compiling, firing and checkpoints, so its CPU time per record predicts nothing.
   */
  private static final double MAX_EXTRAPOLATION = 32;

  private record Window(double cores, double readRate, double inputRate) {}

  private final Deque<Window> windows = new ArrayDeque<>();
  private int missingCores;

  /** Returns 0 unless the region lags for want of processors. */
  int getMissingCores() {
    return missingCores;
  }

  /** {@code yielding} is true while a throttle limits the tasks. */
  void recordWindow(RegionLoad load, boolean yielding) {
    windows.addLast(
        new Window(
            load.workers().stream().mapToDouble(RegionLoad.Worker::estimateCores).sum(),
            load.getReadRate(),
            load.getReadRate() + load.getLagGrowth()));
    if (windows.size() > WINDOW_COUNT) {
      windows.removeFirst();
    }
    double readRate = windows.stream().mapToDouble(Window::readRate).average().orElseThrow();
    boolean lacksCores =
        windows.size() == WINDOW_COUNT
            && load.getReadRate() > 0
            && load.getLag() > MIN_LAG_SECONDS * readRate
            && (yielding || isLimitedByCpu(load));
    missingCores = lacksCores ? estimateMissingCores(readRate) : 0;
  }

  /** A whole backlog appears as growth when a reader first learns of it, or ends a pause. */
  private int estimateMissingCores(double readRate) {
    double inputRate =
        windows.stream().mapToDouble(Window::inputRate).sorted().toArray()[WINDOW_COUNT / 2];
    double cores = windows.stream().mapToDouble(Window::cores).average().orElseThrow();
    return (int) Math.ceil(cores * (Math.clamp(inputRate / readRate, 1, MAX_EXTRAPOLATION) - 1));
  }

  private static boolean isLimitedByCpu(RegionLoad load) {
    return load.findMaxUtilization() >= RegionLoad.SATURATION
        || load.workers().stream()
            .anyMatch(worker -> worker.usage().cpuShare() < MovePlanner.MIN_TARGET_CPU_SHARE);
  }
}
