package io.weir.coordinator.placement;

import io.weir.coordinator.health.WorkerLoad;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * The work of an attempt in one window. All rates are per second.
 *
 * @param workers by the placement's worker index
 */
record RegionLoad(List<Worker> workers) {
  /** The utilization from which threads limit a lagging region, and can take no further task. */
  static final double SATURATION = 0.75;

  /**
   * One task.
   *
   * @param busyRatio the threads that it occupies, also while they wait for a processor
   * @param source {@link Input#NONE} unless it reads a source
   */
  record Task(
      int vertexIndex,
      int taskIndex,
      double busyRatio,
      double backpressuredRatio,
      double recordRate,
      double outputByteRate,
      long stateBytes,
      Input source) {}

  /**
   * What a task has yet to read.
   *
   * @param trailing true if it is behind all other sources in log time, and so waits for none
   */
  record Input(double readRate, long lag, double lagGrowth, boolean trailing) {
    static final Input NONE = new Input(0, 0, 0, false);
  }

  record Worker(int threadCount, WorkerLoad.Usage usage, List<Task> tasks) {
    double sumBusyThreads() {
      return tasks.stream().mapToDouble(Task::busyRatio).sum();
    }

    /** Returns the share of the process's CPU time that belongs to these tasks, in cores. */
    double estimateCores() {
      double busyThreads = sumBusyThreads();
      return busyThreads == 0
          ? 0
          : usage.processCores() * busyThreads / Math.max(busyThreads, usage.runnableThreads());
    }
  }

  List<Task> listTasks() {
    return workers.stream().flatMap(worker -> worker.tasks().stream()).toList();
  }

  double getReadRate() {
    return sumTasks(task -> task.source().readRate());
  }

  double getLag() {
    return sumTasks(task -> (double) task.source().lag());
  }

  double getLagGrowth() {
    return sumTasks(task -> task.source().lagGrowth());
  }

  double sumTasks(ToDoubleFunction<Task> measure) {
    return listTasks().stream().mapToDouble(measure).sum();
  }

  /** Returns true if the sources read, and their lag would take longer than {@code seconds}. */
  boolean lagsBy(double seconds) {
    return getReadRate() > 0 && getLag() > seconds * getReadRate();
  }

  /** Returns the time until the lag is gone, or infinity if it does not fall. */
  double estimateCatchUpSeconds() {
    return getLagGrowth() < 0 ? getLag() / -getLagGrowth() : Double.POSITIVE_INFINITY;
  }

  /** Returns the largest busy share of one worker's threads. */
  double findMaxUtilization() {
    return workers.stream()
        .mapToDouble(worker -> worker.sumBusyThreads() / worker.threadCount())
        .max()
        .orElse(0);
  }

  double findMaxBusyRatio() {
    return listTasks().stream().mapToDouble(Task::busyRatio).max().orElse(0);
  }

  /** Returns true if a source lags although no task is occupied, so that its fetches limit it. */
  boolean waitsForInput() {
    List<Task> tasks = listTasks();
    return findMaxUtilization() < SATURATION
        && tasks.stream()
            .allMatch(task -> task.busyRatio() + task.backpressuredRatio() < SATURATION)
        && tasks.stream()
            .map(Task::source)
            .anyMatch(source -> source.trailing() && source.lag() > 0 && source.readRate() > 0);
  }
}
