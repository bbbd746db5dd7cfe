package io.weir.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.job.AttemptReport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;

/** Four workers with two threads each run one task of each of three vertices. */
final class SlowWorkerDetectorTest {
  private static final long WINDOW_NANOS =
      TimeUnit.MILLISECONDS.toNanos(SlowWorkerDetector.WINDOW_MILLIS);

  /** At 1,000 ns per record, a task is busy for 6% of a window. */
  private static final int RECORD_COUNT = 300_000;

  private final SlowWorkerDetector detector = new SlowWorkerDetector();
  private final long[][] recordCounts = new long[4][3];
  private final long[][] busyNanos = new long[4][3];
  private final long[] bytesPerRecord = {100, 100, 100, 100};
  private int windowCount;

  @Test
  void reportsSlowMachineAfterFourWindows() {
    assertThat(addWindows(4, (_, _) -> RECORD_COUNT, (worker, _) -> worker == 2 ? 10_000 : 1000))
        .isEmpty();
    assertThat(addWindows(1, (_, _) -> RECORD_COUNT, (worker, _) -> worker == 2 ? 10_000 : 1000))
        .containsExactly(2);
  }

  @Test
  void ignoresIntermittentSlowness() {
    assertThat(
            addWindows(
                20,
                (_, _) -> RECORD_COUNT,
                (worker, _) -> worker == 2 && windowCount % 4 != 0 ? 10_000 : 1000))
        .isEmpty();
  }

  @Test
  void ignoresHotKeys() {
    assertThat(
            addWindows(
                20, (worker, _) -> worker == 2 ? 10 * RECORD_COUNT : RECORD_COUNT, (_, _) -> 1000))
        .isEmpty();
  }

  @Test
  void ignoresAWorkerWithLargerRecords() {
    bytesPerRecord[2] = 1000;

    assertThat(addWindows(20, (_, _) -> RECORD_COUNT, (worker, _) -> worker == 2 ? 10_000 : 1000))
        .isEmpty();
  }

  @Test
  void ignoresOneSlowTask() {
    assertThat(
            addWindows(
                20,
                (_, _) -> RECORD_COUNT,
                (worker, vertex) -> worker == 2 && vertex == 1 ? 16_000 : 1000))
        .isEmpty();
  }

  @Test
  void ignoresSlowMachineThatKeepsUp() {
    assertThat(
            addWindows(20, (_, _) -> RECORD_COUNT / 10, (worker, _) -> worker == 2 ? 10_000 : 1000))
        .isEmpty();
  }

  @Test
  void ignoresOverloadOfAllWorkers() {
    assertThat(addWindows(20, (_, _) -> RECORD_COUNT, (_, _) -> 10_000)).isEmpty();
  }

  /**
   * Returns all that the detector reported. Both functions take a worker index and a vertex index.
   */
  private List<Integer> addWindows(
      int count, IntBinaryOperator records, IntBinaryOperator nanosPerRecord) {
    var slowIndexes = new ArrayList<Integer>();
    for (int end = windowCount + count; windowCount < end; windowCount++) {
      var reports = new ArrayList<AttemptReport>();
      for (int worker = 0; worker < recordCounts.length; worker++) {
        var tasks = new ArrayList<AttemptReport.TaskReport>();
        for (int vertex = 0; vertex < recordCounts[worker].length; vertex++) {
          recordCounts[worker][vertex] += records.applyAsInt(worker, vertex);
          busyNanos[worker][vertex] +=
              (long) records.applyAsInt(worker, vertex) * nanosPerRecord.applyAsInt(worker, vertex);
          tasks.add(
              new AttemptReport.TaskReport(
                  vertex,
                  worker,
                  recordCounts[worker][vertex],
                  busyNanos[worker][vertex],
                  0,
                  windowCount * WINDOW_NANOS,
                  0,
                  0,
                  0,
                  0,
                  List.of(
                      new AttemptReport.EdgeReport(
                          0,
                          List.of(),
                          recordCounts[worker][vertex],
                          recordCounts[worker][vertex] * bytesPerRecord[worker],
                          0,
                          0,
                          -1)),
                  List.of(),
                  null));
        }
        reports.add(new AttemptReport("job", 1, true, 0, 0, tasks, List.of(), false));
      }
      slowIndexes.addAll(detector.addWindow(reports, _ -> 2));
    }
    return slowIndexes;
  }
}
