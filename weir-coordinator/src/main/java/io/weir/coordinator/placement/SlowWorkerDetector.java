package io.weir.coordinator.placement;

import static java.util.Objects.requireNonNull;

import io.weir.protocol.job.AttemptReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds a worker that limits an attempt because of its machine. It compares the time per record of
 * a worker's tasks with that of the same vertices' other tasks, so a hot key, which only raises the
 * record count, is no evidence. Neither is one slow task among normal ones, nor a window in which
 * some task has far larger records than its peers.
 */
final class SlowWorkerDetector {
  static final long WINDOW_MILLIS = 5000;
  private static final int CONSECUTIVE_WINDOW_COUNT = 4;
  private static final double MIN_SLOWDOWN = 3;
  private static final double MIN_SLOWDOWN_OF_OTHER_TASKS = 2;
  private static final double SATURATION_RATIO = 0.4;
  private static final long MIN_RECORD_COUNT = 100;
  private static final double UNEVEN_SIZE_RATIO = 3;
  private static final long MIN_UNEVEN_BYTES = 4 * 1024 * 1024;

  /** One task's work in one window. */
  private record Work(
      int workerIndex,
      int vertexIndex,
      long recordCount,
      long busyNanos,
      long elapsedNanos,
      long outputBytes) {
    double getBytesPerRecord() {
      return (double) outputBytes / recordCount;
    }

    double getBusyRatio() {
      return (double) busyNanos / elapsedNanos;
    }
  }

  private final Map<List<Integer>, AttemptReport.TaskReport> previousReports = new HashMap<>();
  private Map<Integer, Integer> slowWindowCounts = Map.of();

  /**
   * Ends a window, and returns the indexes of the workers that have been slow and saturated in the
   * last four. Both parameters are by worker index.
   */
  List<Integer> addWindow(List<@Nullable AttemptReport> reports, IntUnaryOperator threadCounts) {
    List<Work> window = computeWork(reports);
    if (hasUnevenRecordSizes(window)) {
      return List.of();
    }
    Map<Integer, Double> normalNanos =
        computeMedians(window, task -> (double) task.busyNanos() / task.recordCount());
    var counts = new TreeMap<Integer, Integer>();
    window.stream()
        .collect(Collectors.groupingBy(Work::workerIndex))
        .forEach(
            (workerIndex, tasks) -> {
              if (isSaturated(tasks, threadCounts.applyAsInt(workerIndex))
                  && isSlow(tasks, normalNanos)) {
                counts.put(workerIndex, slowWindowCounts.getOrDefault(workerIndex, 0) + 1);
              }
            });
    slowWindowCounts = counts;
    return counts.entrySet().stream()
        .filter(count -> count.getValue() >= CONSECUTIVE_WINDOW_COUNT)
        .map(Map.Entry::getKey)
        .toList();
  }

  private List<Work> computeWork(List<@Nullable AttemptReport> reports) {
    var window = new ArrayList<Work>();
    for (int workerIndex = 0; workerIndex < reports.size(); workerIndex++) {
      AttemptReport report = reports.get(workerIndex);
      for (AttemptReport.TaskReport task :
          report == null ? List.<AttemptReport.TaskReport>of() : report.tasks()) {
        AttemptReport.TaskReport previous =
            previousReports.put(List.of(task.vertexIndex(), task.taskIndex()), task);
        if (previous != null && task.recordsIn() - previous.recordsIn() >= MIN_RECORD_COUNT) {
          window.add(
              new Work(
                  workerIndex,
                  task.vertexIndex(),
                  task.recordsIn() - previous.recordsIn(),
                  task.busyNanos() - previous.busyNanos(),
                  task.elapsedNanos() - previous.elapsedNanos(),
                  sumOutputBytes(task) - sumOutputBytes(previous)));
        }
      }
    }
    return window;
  }

  private static long sumOutputBytes(AttemptReport.TaskReport task) {
    return task.outputs().stream().mapToLong(AttemptReport.EdgeReport::byteCount).sum();
  }

  /** Large records slow their producer's and their consumers' workers, and move with the tasks. */
  private static boolean hasUnevenRecordSizes(List<Work> window) {
    Map<Integer, Double> normalBytes = computeMedians(window, Work::getBytesPerRecord);
    return window.stream()
        .anyMatch(
            task ->
                task.outputBytes() >= MIN_UNEVEN_BYTES
                    && task.getBytesPerRecord()
                        > UNEVEN_SIZE_RATIO * requireNonNull(normalBytes.get(task.vertexIndex())));
  }

  /** Returns each vertex's lower median, which is the normal worker's if there are only two. */
  private static Map<Integer, Double> computeMedians(
      List<Work> window, ToDoubleFunction<Work> measure) {
    return window.stream()
        .collect(
            Collectors.groupingBy(
                Work::vertexIndex,
                Collectors.collectingAndThen(
                    Collectors.toList(),
                    tasks ->
                        tasks.stream()
                            .mapToDouble(measure)
                            .sorted()
                            .toArray()[(tasks.size() - 1) / 2])));
  }

  private static boolean isSaturated(List<Work> tasks, int threadCount) {
    return tasks.stream().anyMatch(task -> task.getBusyRatio() >= SATURATION_RATIO)
        || tasks.stream().mapToDouble(Work::getBusyRatio).sum() >= SATURATION_RATIO * threadCount;
  }

  private static boolean isSlow(List<Work> tasks, Map<Integer, Double> normalNanos) {
    List<Work> others =
        tasks.stream()
            .sorted(Comparator.comparingLong(Work::busyNanos).reversed())
            .skip(1)
            .toList();
    return computeSlowdown(tasks, normalNanos) >= MIN_SLOWDOWN
        && (others.isEmpty()
            || computeSlowdown(others, normalNanos) >= MIN_SLOWDOWN_OF_OTHER_TASKS);
  }

  private static double computeSlowdown(List<Work> tasks, Map<Integer, Double> normalNanos) {
    return tasks.stream().mapToDouble(Work::busyNanos).sum()
        / tasks.stream()
            .mapToDouble(
                task -> task.recordCount() * requireNonNull(normalNanos.get(task.vertexIndex())))
            .sum();
  }
}
