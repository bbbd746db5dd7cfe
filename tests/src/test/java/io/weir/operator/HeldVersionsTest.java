package io.weir.operator;

import static io.weir.operator.TimeJobs.CENTURY;
import static io.weir.operator.TimeJobs.HOUR;
import static io.weir.operator.TimeJobs.MINUTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.SourceStream;
import io.weir.operator.TimeJobs.Event;
import io.weir.testing.job.JobTestDriver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Versions that a source has held at a time jump keep their times and their order, or are rejects.
 */
final class HeldVersionsTest {
  private static final long START = 1_704_067_200_000L;

  private static final long QUARTER = 15 * MINUTE;
  private static final EventTime<Event> EVENT_TIME =
      EventTime.withBoundedDisorder(Event::time, Duration.ofSeconds(5));

  /** Joins the results of a stateful function, which also go to the keyed sink "log". */
  private static final Job LOGGING_JOB = createLoggingJob(false);

  /** The sink "log" gets the versions' names if {@code logsNames}, and otherwise their keys. */
  private static Job createLoggingJob(boolean logsNames) {
    return (graph, _) -> {
      SourceStream<Event> versions = graph.readFrom("versions", TimeJobs.SOURCE, EVENT_TIME);
      TimeJobs.writeLines(
          "rejects", versions.getRejects().map(String.class, reject -> reject.reason().name()));
      DataStream<Event> latest =
          versions.keyBy(String.class, Event::key).reduce("latest", (_, next) -> next);
      TimeJobs.writeLines(
          "log", latest.map(String.class, event -> logsNames ? event.name() : event.key()));
      TimeJobs.writeLines(
          "results",
          graph
              .readFrom("events", TimeJobs.SOURCE, EVENT_TIME)
              .keyBy(String.class, Event::key)
              .<Event, String>joinTemporal(
                  "join",
                  latest.keyBy(String.class, Event::key),
                  String.class,
                  (event, version, output) ->
                      output.emit(
                          event.name() + "=" + (version == null ? "none" : version.name()))));
    };
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesLoggedVersionsAtTheirOwnTimes(boolean large) {
    try (var driver = new JobTestDriver(LOGGING_JOB, Map.of())) {
      for (int quarter = 0; quarter < 6; quarter++) {
        pipeVersion(driver, "key", quarter * QUARTER, "v" + quarter);
        pipeVersion(driver, "other", quarter * QUARTER, "");
        if (large) {
          pipeLargeBatch(driver, quarter * QUARTER);
        } else {
          pipeVersion(driver, "delayed", Math.max(0, quarter - 1) * QUARTER, "");
          driver.updateJob(LOGGING_JOB, Map.of());
        }
      }
      assertThat(
              lookUpVersions(
                  driver, LongStream.range(0, 6).map(quarter -> quarter * QUARTER).toArray()))
          .containsExactly("=v0", "=v1", "=v2", "=v3", "=v4", "=v5");
    }
  }

  @Test
  void rejectsAMisdatedMajorityOfLoggedVersions() {
    try (var driver = new JobTestDriver(LOGGING_JOB, Map.of())) {
      for (long minute : new long[] {0, 0, 40, 40, 40, 0, 10, 20, 30, 40}) {
        pipeVersion(driver, "key", minute * MINUTE, "");
      }
      driver.finishInput();
      assertThat(driver.readOutput("log", String.class)).hasSize(7);
      assertThat(driver.readOutput("rejects", String.class))
          .containsExactly("FUTURE", "FUTURE", "FUTURE");
    }
  }

  @Test
  void rejectsALargeBatchFromTheFuture() {
    assertRejectsLargeBatch(CENTURY);
  }

  @Test
  void rejectsALargeMisdatedBatchInABacklog() {
    assertRejectsLargeBatch(HOUR / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesAHeldVersion(boolean large) {
    try (var driver = createDriver(EVENT_TIME)) {
      pipeVersion(driver, "key", QUARTER, "held");
      if (!large) {
        pipeVersion(driver, "delayed", 0, "");
      }
      driver.pipeTombstone("versions", 0, START, "key".getBytes(UTF_8));
      if (large) {
        pipeLargeBatch(driver, QUARTER);
      }
      assertThat(lookUpVersions(driver, QUARTER, 2 * HOUR)).containsExactly("=none", "=none");
    }
  }

  @Test
  void deletesAKeyAtTheTimeOfALargeBatch() {
    try (var driver = createDriver(EVENT_TIME)) {
      pipeVersion(driver, "other", QUARTER, "");
      driver.pipeTombstone("versions", 0, START, "key".getBytes(UTF_8));
      pipeLargeBatch(driver, QUARTER);
      assertThat(lookUpVersions(driver, QUARTER - 1, QUARTER)).containsExactly("=initial", "=none");
    }
  }

  @Test
  void keepsTheTimeOfAVersionBeforeManyTombstones() {
    try (var driver = createDriver(EVENT_TIME)) {
      pipeVersion(driver, "key", 2 * HOUR, "new");
      for (int index = 0; index < 2_500; index++) {
        driver.pipeTombstone("versions", 0, START, "other".getBytes(UTF_8));
      }
      assertThat(lookUpVersions(driver, HOUR, 2 * HOUR)).containsExactly("=initial", "=new");
    }
  }

  @Test
  void replacesAMisdatedVersionWithTheNextOneOfItsKey() {
    try (var driver = createDriver(EventTime.ofLogTime())) {
      pipeVersion(driver, "key", QUARTER, "misdated");
      pipeVersion(driver, "key", 100, "second");
      pipeVersion(driver, "key", 200, "last");
      assertThat(lookUpVersions(driver, 100, 200, HOUR))
          .containsExactly("=second", "=last", "=last");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, 24 * 365 * HOUR})
  void rejectsAVersionBetweenAnOutageAndALateRecord(long outageMillis) {
    try (var driver = createDriver(EVENT_TIME)) {
      LongStream.range(0, 30).forEach(second -> pipeVersion(driver, "other", 1000 * second, ""));
      pipeVersion(driver, "key", outageMillis, "new");
      pipeVersion(driver, "delayed", 29_000, "");
      assertThat(lookUpVersions(driver, MINUTE, outageMillis))
          .containsExactly("=initial", "=initial");
      assertThat(driver.readOutput("rejects", String.class)).containsExactly("32:FUTURE");
    }
  }

  @Test
  void deletesAKeyAtTheLogTimeAfterAMisdatedVersion() {
    try (var driver = createDriver(EVENT_TIME)) {
      pipeVersion(driver, "misdated", 240 * HOUR, "");
      driver.pipeTombstone("versions", 0, START, "key".getBytes(UTF_8));
      pipeVersion(driver, "other", 1000, "");
      assertThat(lookUpVersions(driver, MINUTE)).containsExactly("=none");
    }
  }

  @Test
  void rejectsARecordFromTheNearFuture() {
    long nowMillis = System.currentTimeMillis();
    try (var driver = createDriver(EVENT_TIME)) {
      for (int second = 0; second < 35; second++) {
        long time = nowMillis + (second == 30 ? 4 * MINUTE : 1000 * second);
        driver.pipeInputAt("events", 0, time, new Event("key", time, ""));
      }
      for (int second = 40; second < 60; second++) {
        pipeVersion(driver, "other", nowMillis - START + 1000 * second, "");
      }
      assertThat(driver.readOutput("results", String.class)).hasSize(34);
      assertThat(driver.readOutput("event-rejects", String.class)).containsExactly("30:FUTURE");
    }
  }

  @Test
  void rejectsARecordBetweenAnOutageAndALateRecord() {
    try (var driver = createDriver(EVENT_TIME)) {
      pipeVersion(driver, "key", 5 * HOUR, "new");
      long[] millis =
          LongStream.concat(
                  LongStream.range(0, 30).map(second -> 1000 * second),
                  LongStream.of(6 * HOUR, 30_000))
              .toArray();
      assertThat(lookUpVersions(driver, millis)).hasSize(31).containsOnly("=initial");
      assertThat(driver.readOutput("event-rejects", String.class)).containsExactly("30:FUTURE");
    }
  }

  @Test
  void rejectsALoggedVersionBetweenAnOutageAndALateRecord() {
    try (var driver = new JobTestDriver(LOGGING_JOB, Map.of())) {
      LongStream.range(0, 30).forEach(second -> pipeVersion(driver, "key", 1000 * second, "old"));
      pipeVersion(driver, "key", HOUR, "new");
      pipeVersion(driver, "delayed", 29_000, "");
      assertThat(lookUpVersions(driver, MINUTE, HOUR)).containsExactly("=old", "=old");
      assertThat(driver.readOutput("rejects", String.class)).containsExactly("FUTURE");
    }
  }

  @Test
  void keepsOffsetAndEmissionOrderOfTwoKeysInTwoPartitions() {
    try (var driver = new JobTestDriver(createLoggingJob(true), Map.of(), Map.of("versions", 2))) {
      for (int second = 0; second < 30; second++) {
        pipeVersion(driver, 0, "other", 1000L * second, "");
        pipeVersion(driver, 1, "other", 1000L * second, "");
      }
      pipeVersion(driver, 0, "key", HOUR, "first");
      pipeVersion(driver, 0, "other", 29_100, "second");
      pipeVersion(driver, 1, "other", 29_200, "third");
      pipeVersion(driver, 1, "key", 29_300, "fourth");
      assertThat(lookUpVersions(driver, MINUTE, 2 * HOUR)).containsExactly("=fourth", "=fourth");
      assertThat(driver.readOutput("log", String.class))
          .filteredOn(name -> !name.isEmpty())
          .containsExactly("second", "third", "fourth");
      assertThat(driver.readOutput("rejects", String.class)).containsExactly("FUTURE");
    }
  }

  @Test
  void deletesAKeyAtTheLogTimeAfterTheLongestHeldRun() {
    assertDeletionAfterMisdatedVersion(998);
  }

  @Test
  void deletesAKeyAtTheLogTimeAfterAReleasedRun() {
    assertDeletionAfterMisdatedVersion(999);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "4, false", "4, true"})
  void deletesManyKeysAtTheDecidedTime(int jumpCount, boolean refuted) {
    Job job = TimeJobs.createJoinJob(false, TimeJobs.SOURCE_WITH_KEYS, EVENT_TIME);
    List<String> keys = LongStream.range(0, 2_500).mapToObj(Long::toString).toList();
    try (var driver = new JobTestDriver(job, Map.of())) {
      keys.forEach(key -> pipeVersion(driver, key, 0, "initial"));
      LongStream.range(0, jumpCount).forEach(_ -> pipeVersion(driver, "jump", 240 * HOUR, ""));
      for (String key : keys) {
        driver.pipeTombstone("versions", 0, START, key.getBytes(UTF_8));
      }
      driver.updateJob(job, Map.of());
      pipeVersion(driver, "other", refuted ? 1000 : 240 * HOUR, "");
      for (long time : new long[] {START + MINUTE, START + 240 * HOUR}) {
        keys.forEach(key -> driver.pipeInputAt("events", 0, time, new Event(key, time, "")));
      }
      driver.finishInput();
      assertThat(driver.readOutput("results", String.class))
          .hasSize(2 * keys.size())
          .filteredOn("=none"::equals)
          .hasSize(refuted ? 2 * keys.size() : keys.size());
    }
  }

  @Test
  void acceptsTheSuccessorOfAMisdatedRecordThatEndedTheLog() {
    try (var driver = createDriver(EVENT_TIME)) {
      pipeVersion(driver, "misdated", 4 * MINUTE, "");
      var _ = driver.readOutput("results", String.class);
      pipeVersion(driver, "key", 1000, "new");
      assertThat(lookUpVersions(driver, HOUR)).containsExactly("=new");
    }
  }

  @Test
  void publishesTheSuccessorsOfACorrectlyDatedRecord() {
    assertPublicationAfterRecordAt(30_000, List.of());
  }

  @Test
  void publishesTheSuccessorsOfARecordWithAWrongYear() {
    assertPublicationAfterRecordAt(24 * 365 * HOUR, List.of("30:FUTURE"));
  }

  private static void assertPublicationAfterRecordAt(long millis, List<String> expectedRejects) {
    try (var driver = createDriver(EVENT_TIME)) {
      for (int second = 0; second < 60; second++) {
        long time = START + (second == 30 ? millis : 1000L * second);
        driver.pipeInputAt("events", 0, time, new Event("key", time, ""));
      }
      LongStream.range(0, 90).forEach(second -> pipeVersion(driver, "other", 1000 * second, ""));
      assertThat(driver.readOutput("results", String.class)).hasSize(60 - expectedRejects.size());
      assertThat(driver.readOutput("event-rejects", String.class)).isEqualTo(expectedRejects);
    }
  }

  /** Returns a driver whose versions have the log time {@link #START}. */
  private static JobTestDriver createDriver(EventTime<Event> eventTime) {
    var driver =
        new JobTestDriver(
            TimeJobs.createJoinJob(false, TimeJobs.SOURCE_WITH_KEYS, eventTime), Map.of());
    pipeVersion(driver, "key", 0, "initial");
    pipeVersion(driver, "other", 0, "");
    return driver;
  }

  private static void assertDeletionAfterMisdatedVersion(int tombstoneCount) {
    try (var driver = createDriver(EVENT_TIME)) {
      pipeVersion(driver, "misdated", 240 * HOUR, "");
      for (int index = 0; index < tombstoneCount; index++) {
        driver.pipeTombstone("versions", 0, START, "key".getBytes(UTF_8));
      }
      pipeVersion(driver, "other", 1000, "");
      assertThat(lookUpVersions(driver, MINUTE)).containsExactly("=none");
    }
  }

  private static void assertRejectsLargeBatch(long misdatedMillis) {
    try (var driver = new JobTestDriver(LOGGING_JOB, Map.of())) {
      pipeVersion(driver, "first", 0, "");
      pipeVersion(driver, "first", 0, "");
      pipeLargeBatch(driver, misdatedMillis);
      driver.updateJob(LOGGING_JOB, Map.of());
      pipeVersion(driver, "last", 1, "");
      driver.finishInput();
      assertThat(driver.readOutput("log", String.class)).containsExactly("first", "first", "last");
      assertThat(driver.readOutput("rejects", String.class)).hasSize(30).containsOnly("FUTURE");
    }
  }

  /** The batch exceeds the size that a source holds on the heap. */
  private static void pipeLargeBatch(JobTestDriver driver, long millis) {
    for (int index = 0; index < 30; index++) {
      pipeVersion(driver, "large", millis, "x".repeat(200_000));
    }
  }

  private static void pipeVersion(JobTestDriver driver, String key, long millis, String name) {
    pipeVersion(driver, 0, key, millis, name);
  }

  private static void pipeVersion(
      JobTestDriver driver, int partition, String key, long millis, String name) {
    driver.pipeInputAt("versions", partition, START + millis, new Event(key, START + millis, name));
  }

  private static List<String> lookUpVersions(JobTestDriver driver, long... millis) {
    for (long each : millis) {
      driver.pipeInputAt("events", 0, START + each, new Event("key", START + each, ""));
    }
    driver.finishInput();
    return driver.readOutput("results", String.class);
  }
}
