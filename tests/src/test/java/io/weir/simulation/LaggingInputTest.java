package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.simulation.ScriptedLog.Item;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Measures what the store receives while the readings of a join wait for its versions. */
@Tag("simulation")
final class LaggingInputTest {
  /** An upper bound of a waiting reading with its header. */
  private static final int READING_BYTES = 64;

  @TempDir Path directory;

  @Test
  void storesAtMostThreeTimesTheWaitingBytesAfterFiveMinutesOfLag() throws IOException {
    checkStoredBytes(100, 300);
  }

  @Test
  @ExpectedFailure(value = "waiting-chunk-index-exceeds-records", message = "bytes for the lag")
  void storesAtMostThreeTimesTheWaitingBytesAfterThreeHoursOfLag() throws IOException {
    checkStoredBytes(10, 3 * 3600);
  }

  private void checkStoredBytes(int readingsPerSecond, int lagSeconds) throws IOException {
    var job =
        new UpdateScenario(
            0,
            directory,
            (_, builder) -> builder.writeRows(builder.joinReadings(false), "results", Item.class));
    job.submitJob(Map.of());
    job.advanceClock(2000);
    long initialBytes = measureStoredBytesPerSecond(job, readingsPerSecond);

    for (int index = 0; index < lagSeconds * readingsPerSecond; index++) {
      job.readings.appendItem(index % 2);
    }
    job.advanceClock(20_000);

    assertThat(measureStoredBytesPerSecond(job, readingsPerSecond) - initialBytes)
        .as("bytes for the lag")
        .isLessThanOrEqualTo(3L * readingsPerSecond * READING_BYTES);
  }

  /** Each task combines chunks, and splits stored and restored ones. */
  @SeededTest(seedCount = 4)
  void joinsEachReadingOnceAcrossRestartsDuringTheLag(long seed) {
    var job =
        new UpdateScenario(
            seed,
            directory,
            (_, builder) ->
                builder.writeRows(builder.joinReadings(seed % 2 == 0), "results", Item.class));
    job.submitJob(Map.of());
    job.versions.clockOffsetMillis = -10_000;
    int readingCount = 60_000;
    for (int index = 1; index <= readingCount; index++) {
      job.readings.appendItem(index % 2);
      if (index % 200 == 0) {
        job.versions.appendItem(0);
        job.advanceClock(100);
      }
      if (index == readingCount / 2 || index == readingCount - 4000) {
        job.cluster.workerIds.forEach(id -> job.cluster.restartNode(id, 100));
      }
    }
    job.versions.clockOffsetMillis = 0;
    job.releaseAllReadings();

    job.waitUntil(() -> job.readRows("results").size() >= readingCount);
    assertThat(job.readColumn("results", "id").stream().sorted().toList())
        .isEqualTo(IntStream.range(0, readingCount).boxed().toList());
  }

  private static long measureStoredBytesPerSecond(UpdateScenario job, int readingsPerSecond)
      throws IOException {
    var sizesByName = new HashMap<String, Long>();
    long previousBytes = addObjects(job, sizesByName);
    long totalBytes = previousBytes;
    for (int index = 0; index < readingsPerSecond; index++) {
      job.readings.appendItem(index % 2);
      job.advanceClock(1000 / readingsPerSecond);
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
