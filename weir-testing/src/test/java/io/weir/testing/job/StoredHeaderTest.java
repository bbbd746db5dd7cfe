package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Adds an idle timeout to a savepoint in which five added partitions have only a header. */
final class StoredHeaderTest {
  @Test
  void continuesThePartitionsOfAnEarlierRelease() throws IOException {
    ObjectStore savepoint =
        StoredFormatTest.readFixture(Path.of("src/test/resources/headers-0.2.0.zip"));
    try (var driver =
        new JobTestDriver(
            new HeaderOnlyJob(true),
            Map.of(),
            HeaderOnlyJob.PARTITION_COUNTS,
            savepoint,
            new HeaderOnlyJob(true),
            Map.of())) {
      HeaderOnlyJob.pipeSavedInput(driver);
      for (int partition = 1; partition <= 5; partition++) {
        for (int second = 0; second < 8; second++) {
          driver.pipeInputAt(
              "input", partition, 0, (partition + 10) * HeaderOnlyJob.DAY_MILLIS + 1000 * second);
          driver.advanceClock(Duration.ofSeconds(1));
        }
      }
      assertThat(driver.readOutput("output", String.class))
          .contains("day 10", "day 11", "day 12", "day 13");
    }
  }
}
