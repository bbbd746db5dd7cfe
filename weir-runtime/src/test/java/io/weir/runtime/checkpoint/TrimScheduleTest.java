package io.weir.runtime.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TrimScheduleTest {
  private final TrimSchedule schedule = new TrimSchedule(0);

  @ParameterizedTest
  @CsvSource({"30000, 4", "1048576, 50"})
  void trimsMoreOftenAfterLargeRecords(long recordBytes, int expectedCount) {
    int trimCount = 0;
    for (int index = 0; index < 100; index++) {
      long nowNanos = TimeUnit.MILLISECONDS.toNanos(20L * index);
      schedule.recordAppend(recordBytes);
      if (schedule.tryStartTrim(nowNanos)) {
        trimCount++;
        schedule.finishTrim(nowNanos);
      }
    }

    assertThat(trimCount).isEqualTo(expectedCount);
  }

  @Test
  void startsNoTrimDuringAnother() {
    assertThat(schedule.tryStartTrim(0)).isTrue();
    schedule.recordAppend(1 << 30);

    assertThat(schedule.tryStartTrim(TimeUnit.SECONDS.toNanos(10))).isFalse();
  }
}
