package io.weir.testing.job;

import static io.weir.testing.job.LatenessJob.SAVED_LOG_TIME;
import static io.weir.testing.job.LatenessJob.SOURCE_IDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restores the savepoint that release 0.1.0 wrote for {@link LatenessJob}, with its default
 * parameters, after {@link LatenessJob#pipeSavedInput}. Release 0.3.0 restored it without its job
 * and with a higher lateness, and wrote a savepoint in which the former lateness is unknown.
 */
final class UnknownSettingsTest {

  private static final Map<String, String> HIGHER_LATENESS = Map.of("lateness-ms", "9000");

  @Test
  void acceptsAllPunctualRecordsOfAnUnchangedJob() throws IOException {
    try (JobTestDriver driver = restoreWithPreviousJob(Map.of())) {
      SOURCE_IDS.forEach(id -> pipeTimestamps(driver, id, 6999, 7000, 7001, 7002, 7003));
      driver.finishInput();
      for (String id : SOURCE_IDS) {
        assertOutput(driver, id, "7000 1", "7001 1", "7002 1", "7003 1", "7500 1");
      }
    }
  }

  @Test
  void rejectsRecordsBehindAStoredWatermarkUnderAHigherLateness() throws IOException {
    List<String> sourceIds = SOURCE_IDS.stream().filter(id -> !id.equals("tumbling")).toList();
    try (JobTestDriver driver = restoreJob(HIGHER_LATENESS)) {
      sourceIds.forEach(id -> pipeTimestamps(driver, id, 6999, 7000, 7500));
      driver.finishInput();
      sourceIds.forEach(id -> assertOutput(driver, id, "7000 1", "7500 2"));
    }
  }

  @Test
  void stopsBeforeAWindowThatMayHaveFiredUntilTheLatenessIsDeclared() throws IOException {
    try (JobTestDriver driver = restoreJob(HIGHER_LATENESS)) {
      driver.updateJob(new LatenessJob(), HIGHER_LATENESS);
      pipeTimestamps(driver, "tumbling", 6000);
      assertThatThrownBy(() -> driver.readOutput("tumbling-counts", String.class))
          .hasMessageContaining("--param weir.previous-lateness-ms=tumbling:MILLISECONDS");
    }
    try (JobTestDriver driver = restoreJob(HIGHER_LATENESS)) {
      driver.updateJob(
          new LatenessJob(),
          Map.of("lateness-ms", "9000", "weir.previous-lateness-ms", "tumbling:3000"));
      pipeTimestamps(driver, "tumbling", 6000, 7000, 7500);
      driver.finishInput();
      assertOutput(driver, "tumbling", "7000 1", "7500 2");
    }
  }

  @Test
  void takesTheLatenessFromThePreviousJob() throws IOException {
    try (JobTestDriver driver = restoreWithPreviousJob(HIGHER_LATENESS)) {
      SOURCE_IDS.forEach(id -> pipeTimestamps(driver, id, 6999, 7000, 7500));
      driver.finishInput();
      SOURCE_IDS.forEach(id -> assertOutput(driver, id, "7000 1", "7500 2"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"tumbling", "session", "process", "temporal"})
  void refusesANewSourceForAStoredOperator(String sourceId) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> restoreWithPreviousJob(Map.of("extended-source", sourceId)))
        .withMessageContaining("new input added");
  }

  @ParameterizedTest
  @ValueSource(strings = {"3000", "tumbling:-1", "tumbling:3s", "tumbling:1,", "absent:3000"})
  void refusesAnInvalidDeclaration(String value) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> restoreJob(Map.of("weir.previous-lateness-ms", value)))
        .withMessageContaining("parameter weir.previous-lateness-ms");
  }

  @Test
  void stopsBeforeAnIntervalJoinMissesAPartnerUntilTheLatenessIsDeclared() throws IOException {
    try (JobTestDriver driver = restoreIntervalJob("interval-0.3.0", false, Map.of())) {
      pipeTimestamps(driver, "left", 6000);
      assertThatThrownBy(() -> driver.readOutput("pairs", String.class))
          .hasMessageContaining("--param weir.previous-lateness-ms=left:MILLISECONDS");
    }
    try (JobTestDriver driver =
        restoreIntervalJob(
            "interval-0.3.0", false, Map.of("weir.previous-lateness-ms", "left:3000"))) {
      pipeTimestamps(driver, "left", 6000, 7500);
      assertThat(driver.readOutput("pairs", String.class)).containsExactly("7500 7500");
      assertThat(driver.readOutput("left-rejects", String.class)).containsExactly("LATE 1");
    }
  }

  @Test
  void takesTheLatenessOfAnIntervalJoinFromThePreviousJob() throws IOException {
    try (JobTestDriver driver = restoreIntervalJob("interval-0.1.0", false, Map.of())) {
      pipeTimestamps(driver, "left", 6000, 7500);
      assertThat(driver.readOutput("pairs", String.class)).containsExactly("7500 7500");
      assertThat(driver.readOutput("left-rejects", String.class)).containsExactly("LATE 1");
    }
  }

  @Test
  void stopsIfAFinishedSourceHasBecomeUnbounded() throws IOException {
    assertThatThrownBy(() -> readFinishedOutput(false)).hasMessageContaining("keep it bounded");
    assertThat(readFinishedOutput(true)).isEmpty();
  }

  @Test
  void keepsPartitionsFinishedIfPartialResultsAreAllowed() throws IOException {
    try (JobTestDriver driver =
        restoreIntervalJob(
            "finished-0.1.0",
            false,
            Map.of("weir.allow-partial-results", "left:finished,right:finished"))) {
      assertThat(driver.readOutput("pairs", String.class)).isEmpty();
    }
  }

  private static List<String> readFinishedOutput(boolean bounded) throws IOException {
    try (JobTestDriver driver = restoreIntervalJob("finished-0.1.0", bounded, Map.of())) {
      return driver.readOutput("pairs", String.class);
    }
  }

  /** Release 0.1.0 wrote "interval" after the saved input, and "finished" after its end. */
  private static JobTestDriver restoreIntervalJob(
      String fixtureName, boolean bounded, Map<String, String> parameters) throws IOException {
    var job = new IntervalJob(new InputLog(1).createSource(Long.class, null, bounded), 9000);
    var driver =
        new JobTestDriver(
            job,
            parameters,
            Map.of(),
            readFixture(fixtureName),
            new IntervalJob(job.source(), 3000),
            Map.of());
    IntervalJob.pipeSavedInput(driver);
    return driver;
  }

  private static JobTestDriver restoreJob(Map<String, String> parameters) throws IOException {
    var driver =
        new JobTestDriver(new LatenessJob(), parameters, Map.of(), readFixture("lateness-0.3.0"));
    LatenessJob.pipeSavedInput(driver);
    return driver;
  }

  private static JobTestDriver restoreWithPreviousJob(Map<String, String> parameters)
      throws IOException {
    var driver =
        new JobTestDriver(
            new LatenessJob(),
            parameters,
            Map.of(),
            readFixture("lateness-0.1.0"),
            new LatenessJob(),
            Map.of());
    LatenessJob.pipeSavedInput(driver);
    return driver;
  }

  private static ObjectStore readFixture(String name) throws IOException {
    return StoredFormatTest.readFixture(Path.of("src/test/resources/" + name + ".zip"));
  }

  private static void pipeTimestamps(JobTestDriver driver, String sourceId, long... timestamps) {
    for (long timestamp : timestamps) {
      driver.pipeInputAt(sourceId, 0, SAVED_LOG_TIME, timestamp);
    }
  }

  /** Expects the first record after the savepoint, and no other, to be late. */
  private static void assertOutput(JobTestDriver driver, String id, String... expectedCounts) {
    assertThat(driver.readOutput(id + "-rejects", String.class)).as(id).containsExactly("LATE 2");
    assertThat(driver.readOutput(id + "-counts", String.class))
        .as(id)
        .filteredOn(count -> !(id.equals("sliding") && count.equals("6000 1")))
        .containsOnly(expectedCounts);
  }
}
