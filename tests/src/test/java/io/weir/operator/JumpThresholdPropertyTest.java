package io.weir.operator;

import static io.weir.operator.TimeJobs.CENTURY;
import static io.weir.operator.TimeJobs.HOUR;
import static io.weir.operator.TimeJobs.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.operator.TimeJobs.Event;
import io.weir.testing.ExpectedFailure;
import io.weir.testing.job.JobTestDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fewer than 4 consecutive misdated records change no result of a correct record. */
final class JumpThresholdPropertyTest {
  private static final long START = 1_704_067_200_000L;
  private static final long QUARTER = 15 * MINUTE;
  private static final long DAY = 24 * HOUR;
  private static final int RECORD_COUNT = 120;
  private static final String FAULTY_KEY = "faulty";

  private static final EventTime<Event> DECLARED_TIME =
      EventTime.<Event>ofLogTime().withMaxJump(Duration.ofMillis(QUARTER));

  private static final EventTime<Event> VALUE_TIME =
      EventTime.withBoundedDisorder(Event::time, Duration.ofSeconds(5));

  /** What consumes the log. The joins take it as their versions. */
  private enum Consumer {
    WINDOW,
    JOIN,
    SORTED_JOIN
  }

  /** The correct records come in groups of {@code groupSize} with one timestamp. */
  private record Shape(long stepMillis, int groupSize) {}

  private static final List<Shape> SHAPES =
      List.of(
          new Shape(1_000, 1),
          new Shape(MINUTE, 1),
          new Shape(QUARTER, 1),
          new Shape(QUARTER, 3),
          new Shape(QUARTER, 20));

  /** Covers each combination of a consumer, a shape and a kind of event time. */
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("weir.jumpSeedCount", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void ignoresRecordsThatAreDatedAhead(int seed) {
    var random = new Random(31L * seed);
    Shape shape = SHAPES.get(seed % SHAPES.size());
    List<Event> correct = createCorrectRecords(shape);
    // A sorted function cannot tell a misdated record from the first one after a pause.
    boolean sorted = getConsumer(seed) == Consumer.SORTED_JOIN;
    long minLead = shape.stepMillis() == 1_000 ? 20_000 : sorted ? 2 * QUARTER : 6 * MINUTE;
    long[] leads = {minLead, 2 * minLead, 12 * minLead, DAY, CENTURY};
    int period = 1 + random.nextInt(12);
    long lead = leads[random.nextInt(leads.length)];
    var log = new ArrayList<Event>();
    for (int index = 0; index < correct.size(); index++) {
      Event next = correct.get(index);
      boolean inserts = index < correct.size() - 10 && random.nextInt(index < 6 ? 2 : period) == 0;
      for (int count = inserts ? random.nextInt(1, 4) : 0; count > 0; count--) {
        lead += random.nextInt(3) * (lead < DAY ? 3_000 : QUARTER);
        log.add(new Event(FAULTY_KEY, next.time() + lead, ""));
      }
      log.add(next);
    }
    assertCorrectResults(seed, correct, log, random);
  }

  /** The delayed record follows the first record of the log, or the first one after a pause. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void ignoresARecordThatIsDatedBehind(int seed) {
    var random = new Random(31L * seed);
    Shape shape = SHAPES.get(seed % SHAPES.size());
    int pauseIndex = random.nextBoolean() ? 0 : 60;
    long delayMillis = random.nextBoolean() ? 10 * HOUR : 10 * DAY;
    List<Event> correct = createCorrectRecords(shape);
    for (int index = 0; index < pauseIndex; index++) {
      Event event = correct.get(index);
      correct.set(index, new Event(event.key(), event.time() - delayMillis, event.name()));
    }
    var log = new ArrayList<>(correct);
    long delayedTime = pauseIndex == 0 ? START - delayMillis : log.get(pauseIndex - 1).time();
    log.add(pauseIndex + random.nextInt(1, 4), new Event(FAULTY_KEY, delayedTime, ""));
    assertCorrectResults(seed, correct, log, random);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void ignoresABatchOfMisdatedFirstRecords(int seed) {
    List<Event> correct = createCorrectRecords(SHAPES.getFirst());
    var log = new ArrayList<Event>();
    IntStream.range(0, 200)
        .forEach(index -> log.add(new Event(FAULTY_KEY, START + DAY + index, "")));
    log.addAll(correct);
    assertCorrectResults(seed, correct, log, new Random(seed));
  }

  @Test
  void joinsABurstOfFirstRecords() {
    Job job = TimeJobs.createJoinJob(false, TimeJobs.SOURCE, EventTime.ofLogTime());
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.advanceLogTime("versions", START + MINUTE);
      for (int index = 0; index < 5; index++) {
        driver.pipeInputAt("events", 0, START + index, new Event("key", START + index, ""));
      }
      assertThat(driver.readOutput("results", String.class)).hasSize(5);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 20})
  void acceptsAFirstVersionWhoseSuccessorIsSlightlyBehind(int versionCount) {
    Job job = createJob(Consumer.SORTED_JOIN, EventTime.ofLogTime());
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (int index = 0; index < versionCount; index++) {
        long time = index == 1 ? START - 2_000 : START + index * HOUR;
        driver.pipeInputAt("log", 0, time, new Event("key" + index, time, ""));
      }
      driver.pipeInputAt("events", 0, START, new Event("key0", START, ""));
      driver.finishInput();
      assertThat(driver.readOutput("rejects", String.class)).isEmpty();
      assertThat(driver.readOutput("results", String.class)).containsExactly("key0@" + START);
    }
  }

  /** Any share of the meters stops, and may run again. The longer logs fill a run. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void rejectsNoCorrectRecordBesideStoppedClocks(int seed) {
    var random = new Random(31L * seed);
    int meterCount = random.nextInt(2, 8);
    // A sorted function rejects a clock that is confirmed before its fourth report.
    boolean sorted = getConsumer(seed) == Consumer.SORTED_JOIN;
    int runningCount = sorted ? 1 : random.nextInt(1, meterCount);
    int quarterCount = seed % 2 == 0 ? random.nextInt(30, 60) : 1_400 / meterCount;
    int endQuarter = random.nextBoolean() ? random.nextInt(27, 50) : quarterCount;
    List<Event> log = createReports(quarterCount, meterCount, runningCount, 20, endQuarter, random);
    if (sorted && (endQuarter >= quarterCount - 4)) {
      assertThatThrownBy(() -> assertKeepsCorrectRecords(seed, EventTime.ofLogTime(), log))
          .hasMessageContaining("withMaxJump");
      assertKeepsCorrectRecords(seed, DECLARED_TIME, log);
    } else {
      assertKeepsCorrectRecords(seed, EventTime.ofLogTime(), log);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "1, 2", "1, 4", "1, 200", "2, 200"})
  void rejectsNoCorrectRecordBesideAClockThatStoppedLongAgo(int seed, int meterCount) {
    List<Event> log =
        createReports(1_400 / meterCount, meterCount, meterCount - 1, -1_000, 1_400, new Random(0));
    assertKeepsCorrectRecords(seed, EventTime.ofLogTime(), log);
  }

  /** The stopped clocks equal a correct batch, and the running one a meter with a wrong year. */
  @Test
  @ExpectedFailure(value = "stopped-clocks-reject-correct-records", message = ":FUTURE")
  void rejectsNoCorrectRecordBesideAMajorityThatStoppedLongAgo() {
    assertKeepsCorrectRecords(
        1, EventTime.ofLogTime(), createReports(60, 10, 1, -1_000, 60, new Random(0)));
  }

  /** The log time has waited for more records than a run holds. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void advancesTimeBesideAStoppedClockOnceAnUpdateDeclaresTheInterval(int seed) {
    List<Event> log = createReports(700, 2, 1, 20, 700, new Random(seed));
    try (var driver =
        new JobTestDriver(createJob(getConsumer(seed), EventTime.ofLogTime()), Map.of())) {
      pipeReports(driver, log.subList(0, 1_300));
      assertThat(driver.readOutput("results", String.class)).hasSizeLessThan(50);
      driver.updateJob(createJob(getConsumer(seed), DECLARED_TIME), Map.of());
      pipeReports(driver, log.subList(1_300, log.size()));
      assertThat(driver.readOutput("results", String.class)).hasSizeGreaterThan(670);
      assertRejectsOnlyFaultyRecords(driver, log);
    }
  }

  /** The misdated records ascend like the reports of a clock, and outnumber the correct ones. */
  @ParameterizedTest
  @CsvSource({"0, 12", "1, 12", "0, 600", "1, 600"})
  void ignoresAMajorityOfPlausibleMisdatedRecords(int seed, int interruptionCount) {
    List<Event> log = createCorrectRecords(new Shape(QUARTER, 3));
    long time = log.getLast().time();
    for (int index = 1; index <= interruptionCount; index++) {
      log.add(new Event(FAULTY_KEY, time + index * QUARTER, ""));
      log.add(new Event(FAULTY_KEY, time + index * QUARTER, ""));
      log.add(new Event("last" + index, time, ""));
    }
    assertKeepsCorrectRecords(seed, EventTime.ofLogTime(), log);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void ignoresMisdatedRecordsAtTheEndOfALog(int seed) {
    var random = new Random(31L * seed);
    List<Event> log = createCorrectRecords(new Shape(QUARTER, 10));
    long time = log.getLast().time();
    long leadMillis = random.nextLong(6 * MINUTE, HOUR - MINUTE);
    for (int index = 0, count = random.nextInt(4, 8); index < count; index++) {
      for (int burstSize = random.nextInt(1, 4); burstSize > 0; burstSize--) {
        log.add(new Event(FAULTY_KEY, time + leadMillis + 2_000 * index, ""));
      }
      log.add(new Event("last" + index, time, ""));
    }
    assertKeepsCorrectRecords(seed, EventTime.ofLogTime(), log);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 8, 10, 11})
  void ignoresAMisdatedRecordNearTheNextReportBeforeASortedFunction(int leadMinutes) {
    List<Event> log = createCorrectRecords(new Shape(QUARTER, 10));
    log.add(59, new Event(FAULTY_KEY, log.get(59).time() + leadMinutes * MINUTE, ""));
    assertKeepsCorrectRecords(2, EventTime.withBoundedDisorder(Event::time, Duration.ZERO), log);
  }

  /** The log equals one with a delayed record after the first one of a report. */
  @Test
  @ExpectedFailure(value = "misdated-record-before-sorted-operator", message = ":LATE")
  void ignoresAMisdatedRecordAtTheNextReportBeforeASortedFunction() {
    ignoresAMisdatedRecordNearTheNextReportBeforeASortedFunction(15);
  }

  @ParameterizedTest
  @CsvSource({"10, 2", "10, 3", "60, 2", "60, 3"})
  void ignoresMisdatedRecordsBeforeTheLastOneOfAShortLog(int stepSeconds, int misdatedCount) {
    List<Event> log = createCorrectRecords(new Shape(1_000L * stepSeconds, 1)).subList(0, 12);
    var misdated = new Event(FAULTY_KEY, log.getLast().time() + 30 * MINUTE, "");
    log.addAll(10, Collections.nCopies(misdatedCount, misdated));
    assertKeepsCorrectRecords(2, VALUE_TIME, log);
    log.removeLast();
    assertKeepsCorrectRecords(2, VALUE_TIME, log);
  }

  /** The record of an earlier report arrives at each position in turn. */
  @ParameterizedTest
  @CsvSource({"10, 1", "900, 1", "900, 2", "900, 3", "3600, 1"})
  void ignoresADelayedReportBeforeASortedFunction(int stepSeconds, int groupSize) {
    for (int index = 4 * groupSize; index < 7 * groupSize; index++) {
      for (int reportCount = 1; reportCount <= 3; reportCount++) {
        List<Event> log =
            createCorrectRecords(new Shape(1_000L * stepSeconds, groupSize)).subList(0, 40);
        log.add(
            index + 1, new Event(FAULTY_KEY, log.get(index - reportCount * groupSize).time(), ""));
        assertKeepsCorrectRecords(2, VALUE_TIME, log);
      }
    }
  }

  /** The slow clock is part of each report, so its first record precedes any log time. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void ignoresASlowClockAmongTheFirstRecords(int seed) {
    var random = new Random(31L * seed);
    long delayMillis = new long[] {6 * MINUTE, DAY, START}[random.nextInt(3)];
    long stepMillis = delayMillis >= DAY && random.nextBoolean() ? QUARTER : 1_000;
    List<Event> correct = createCorrectRecords(new Shape(stepMillis, 6));
    assertCorrectResults(
        seed, correct, addSlowClock(correct, random.nextInt(2, 7), delayMillis), random);
  }

  /** Such a start equals a correct record that is followed by a batch of misdated ones. */
  @Test
  @ExpectedFailure(value = "slow-clock-sets-first-time", message = ":FUTURE")
  void ignoresASlowClockThatWritesTheFirstRecord() {
    List<Event> correct = createCorrectRecords(new Shape(1_000, 6));
    assertKeepsCorrectRecords(1, VALUE_TIME, addSlowClock(correct, 0, DAY));
  }

  @Test
  void ignoresTwoMisdatedFirstRecordsDespiteALongLateness() {
    List<Event> log = createCorrectRecords(SHAPES.getFirst());
    log.addFirst(new Event(FAULTY_KEY, START + DAY + MINUTE, ""));
    log.addFirst(new Event(FAULTY_KEY, START + DAY, ""));
    assertKeepsCorrectRecords(
        0, EventTime.withBoundedDisorder(Event::time, Duration.ofHours(1)), log);
  }

  /** So two records after a gap cannot close a window, even in a young partition. */
  @Test
  void ignoresTwoMisdatedRecordsAfterTheFirstTwo() {
    List<Event> log = createCorrectRecords(SHAPES.getFirst());
    log.addAll(2, Collections.nCopies(2, new Event(FAULTY_KEY, START + 299_000, "")));
    assertKeepsCorrectRecords(
        0, EventTime.withBoundedDisorder(Event::time, Duration.ofSeconds(5)), log);
  }

  /** The second producer's clock is behind by less than {@code ofLogTime()} accepts. */
  @ParameterizedTest
  @ValueSource(ints = {10, 15, 20})
  void rejectsNoVersionOfTwoProducersWithUnequalClocks(int stepSeconds) {
    assertAcceptsTwoProducers(EventTime.ofLogTime(), 1_000L * stepSeconds, 2_000L * stepSeconds);
  }

  @Test
  @ExpectedFailure(value = "unequal-producer-clocks-reject-versions", message = ":FUTURE")
  void rejectsNoVersionOfTwoDenseProducersWithUnequalClocks() {
    assertAcceptsTwoProducers(EventTime.ofLogTime(), 1_000, 20_000);
  }

  @Test
  void rejectsNoVersionOfTwoDenseProducersWhoseSkewIsDeclared() {
    assertAcceptsTwoProducers(DECLARED_TIME, 1_000, 20_000);
  }

  private static void assertAcceptsTwoProducers(
      EventTime<Event> eventTime, long stepMillis, long skewMillis) {
    Job job = createJob(Consumer.SORTED_JOIN, eventTime);
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (int index = 0; index < RECORD_COUNT; index++) {
        long time = START + index * stepMillis - index % 2 * skewMillis;
        driver.pipeInputAt("log", 0, time, new Event("key" + index, time, ""));
      }
      assertThat(driver.readOutput("rejects", String.class)).isEmpty();
    }
  }

  /**
   * The meters report once in a quarter-hour, in random order. Until {@code endQuarter}, all but
   * {@code runningCount} clocks stay at {@code stopQuarter}.
   */
  private static List<Event> createReports(
      int quarterCount,
      int meterCount,
      int runningCount,
      int stopQuarter,
      int endQuarter,
      Random random) {
    var log = new ArrayList<Event>();
    for (int quarter = 0; quarter < quarterCount; quarter++) {
      for (int meter = 0; meter < meterCount; meter++) {
        log.add(
            meter >= runningCount && quarter > stopQuarter && quarter < endQuarter
                ? new Event(FAULTY_KEY, START + stopQuarter * QUARTER, "")
                : new Event("key" + log.size(), START + quarter * QUARTER, ""));
      }
      Collections.shuffle(log.subList(quarter * meterCount, log.size()), random);
    }
    return log;
  }

  /** Adds a record at {@code indexInReport} of each report of six. */
  private static List<Event> addSlowClock(
      List<Event> correct, int indexInReport, long delayMillis) {
    var log = new ArrayList<>(correct);
    for (int index = correct.size() - 6; index >= 0; index -= 6) {
      long time = correct.get(index).time() - delayMillis;
      log.add(index + indexInReport, new Event(FAULTY_KEY, time, ""));
    }
    return log;
  }

  private static void pipeReports(JobTestDriver driver, List<Event> reports) {
    for (Event event : reports) {
      driver.pipeInputAt("log", 0, event.time(), event);
      if (!event.key().equals(FAULTY_KEY)) {
        driver.pipeInputAt("events", 0, event.time(), event);
      }
    }
  }

  private static void assertKeepsCorrectRecords(
      int seed, EventTime<Event> eventTime, List<Event> log) {
    var random = new Random(seed);
    Job job = createJob(getConsumer(seed), eventTime);
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (Event event : log) {
        pipeReports(driver, List.of(event));
        if (random.nextInt(300) == 0) {
          driver.updateJob(job, Map.of());
        }
      }
      driver.finishInput();
      assertRejectsOnlyFaultyRecords(driver, log);
      assertThat(driver.readOutput("results", String.class))
          .filteredOn(line -> !line.startsWith(FAULTY_KEY))
          .containsExactlyInAnyOrderElementsOf(
              log.stream()
                  .filter(event -> !event.key().equals(FAULTY_KEY))
                  .map(event -> event.key() + "@" + event.time())
                  .toList());
    }
  }

  private static void assertRejectsOnlyFaultyRecords(JobTestDriver driver, List<Event> log) {
    assertThat(driver.readOutput("rejects", String.class))
        .allMatch(
            reject -> log.get(Integer.parseInt(reject.split(":", 2)[0])).key().equals(FAULTY_KEY));
  }

  private static Consumer getConsumer(int seed) {
    return Consumer.values()[seed % Consumer.values().length];
  }

  private static List<Event> createCorrectRecords(Shape shape) {
    return IntStream.range(0, RECORD_COUNT)
        .mapToObj(
            index ->
                new Event(
                    "key" + index,
                    START + index / shape.groupSize() * shape.stepMillis(),
                    "" + index))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Also asserts that the first half has its results before the end of the input. */
  private static void assertCorrectResults(
      int seed, List<Event> correct, List<Event> log, Random random) {
    EventTime<Event> eventTime =
        seed % 2 == 0
            ? EventTime.ofLogTime()
            : EventTime.withBoundedDisorder(Event::time, Duration.ofSeconds(5));
    Job job = createJob(getConsumer(seed), eventTime);
    List<String> expected =
        correct.stream().map(event -> event.key() + "@" + event.time()).toList();
    try (var driver = new JobTestDriver(job, Map.of())) {
      correct.forEach(event -> driver.pipeInputAt("events", 0, event.time(), event));
      for (Event event : log) {
        driver.pipeInputAt("log", 0, event.time(), event);
        if (random.nextInt(60) == 0) {
          driver.updateJob(job, Map.of());
        }
      }
      List<String> early = driver.readOutput("results", String.class);
      driver.finishInput();
      assertRejectsOnlyFaultyRecords(driver, log);
      assertThat(Stream.concat(early.stream(), driver.readOutput("results", String.class).stream()))
          .filteredOn(line -> !line.startsWith(FAULTY_KEY))
          .containsExactlyInAnyOrderElementsOf(expected);
      assertThat(early).containsAll(expected.subList(0, RECORD_COUNT / 2));
    }
  }

  /** Writes "KEY@TIME" for the window of each record, or for the version that it finds. */
  private static Job createJob(Consumer consumer, EventTime<Event> eventTime) {
    return (graph, _) -> {
      SourceStream<Event> log = graph.readFrom("log", TimeJobs.SOURCE, eventTime);
      TimeJobs.writeRejects("rejects", log);
      DataStream<Event> events =
          graph.readFrom("events", TimeJobs.SOURCE, eventTime.withoutJumpConfirmation());
      if (consumer == Consumer.WINDOW) {
        events.discard();
        TimeJobs.writeLines(
            "results",
            log.keyBy(String.class, Event::key)
                .window(Windows.tumbling(Duration.ofSeconds(1)))
                .aggregate(Aggregation.count())
                .process(
                    "count",
                    String.class,
                    (window, _, context) -> context.emit(context.getKey() + "@" + window.start())));
        return;
      }
      DataStream<Event> versions =
          consumer == Consumer.JOIN
              ? log
              : log.keyBy(String.class, Event::key).reduce("last", (_, next) -> next);
      TimeJobs.writeLines(
          "results",
          events
              .keyBy(String.class, Event::key)
              .<Event, String>joinTemporal(
                  "join",
                  versions.keyBy(String.class, Event::key),
                  String.class,
                  (event, version, output) ->
                      output.emit(
                          event.key() + "@" + (version == null ? "none" : version.time()))));
    };
  }
}
