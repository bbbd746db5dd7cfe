package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.simulation.ScriptedLog.Item;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Measures what the store receives while the readings of a join wait for its versions. */
@Tag("simulation")
final class LaggingInputTest {
  private static final int READINGS_PER_SECOND = 100;
  private static final int LAG_SECONDS = 300;

  /** An upper bound of a waiting reading with its header. */
  private static final int READING_BYTES = 64;

  @TempDir Path directory;

  @Test
  @ExpectedFailure(value = "waiting-chunk-index-exceeds-records", message = "bytes for the lag")
  void storesAtMostThreeTimesTheWaitingBytesAfterFiveMinutesOfLag() throws IOException {
    var job =
        new UpdateScenario(
            0,
            directory,
            (_, builder) -> builder.writeRows(builder.joinReadings(false), "results", Item.class));
    job.submitJob(Map.of());
    job.advanceClock(2000);
    long initialBytes = measureStoredBytesPerSecond(job);

    for (int index = 0; index < LAG_SECONDS * READINGS_PER_SECOND; index++) {
      job.readings.appendItem(index % 2);
    }
    job.advanceClock(20_000);

    assertThat(measureStoredBytesPerSecond(job) - initialBytes)
        .as("bytes for the lag")
        .isLessThanOrEqualTo(3L * READINGS_PER_SECOND * READING_BYTES);
  }

  private static long measureStoredBytesPerSecond(UpdateScenario job) throws IOException {
    var sizesByName = new HashMap<String, Long>();
    long previousBytes = addObjects(job, sizesByName);
    long totalBytes = previousBytes;
    for (int index = 0; index < READINGS_PER_SECOND; index++) {
      job.readings.appendItem(index % 2);
      job.advanceClock(1000 / READINGS_PER_SECOND);
      totalBytes = addObjects(job, sizesByName);
    }
    return totalBytes - previousBytes;
  }

  /** Returns the size of all objects that {@code sizesByName} has seen. */
  private static long addObjects(UpdateScenario job, Map<String, Long> sizesByName)
      throws IOException {
    job.cluster
        .store
        .listObjects("jobs/", "")
        .forEach(object -> sizesByName.put(object.name(), object.sizeBytes()));
    return sizesByName.values().stream().mapToLong(Long::longValue).sum();
  }
}
