package io.weir.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.job.AttemptReport.PartitionReport;
import io.weir.protocol.job.AttemptReport.TaskReport;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LoadMeterTest {
  @ParameterizedTest
  @CsvSource({"-9223372036854775808, false", "9000, false", "11000, false", "20000, true"})
  void ignoresTheLagOfASourceThatMayWaitForAnother(long otherLogTime, boolean expected) {
    TaskReport task = createReport(0, 10_000);
    List<TaskReport> tasks = List.of(task, createReport(0, 0), createReport(1, otherLogTime));

    assertThat(LoadMeter.trailsOtherSources(task, LoadMeter.findMinLogTimes(tasks)))
        .isEqualTo(expected);
  }

  private static TaskReport createReport(int vertexIndex, long logTime) {
    List<PartitionReport> partitions = List.of(new PartitionReport(0, 0, logTime, 0));
    return new TaskReport(vertexIndex, 0, 0, 0, 0, 0, 0, 0, 0, 0, List.of(), partitions, null);
  }
}
