package io.weir.operator;

import static io.weir.operator.TimeJobs.CENTURY;
import static io.weir.operator.TimeJobs.HOUR;
import static io.weir.operator.TimeJobs.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fewer than 4 consecutive misdated records change no result of a correct record. */
final class JumpThresholdPropertyTest {
  private static final long START = 1_704_067_200_000L;
  private static final long QUARTER = 15 * MINUTE;
  private static final long DAY = 24 * HOUR;
  private static final int RECORD_COUNT = 120;
  private static final String FAULTY_KEY = "faulty";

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

  /**
   * No 4 correct records follow each other until the clock runs again, if it does. The longer logs
   * fill a run.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void rejectsNoCorrectRecordBesideAStoppedClock(int seed) {
    var random = new Random(31L * seed);
    int meterCount = random.nextInt(2, 5);
    int stoppedMeter = random.nextInt(meterCount);
    int quarterCount = seed % 2 == 0 ? random.nextInt(30, 60) : 1_200 / meterCount;
    int endIndex = meterCount * (random.nextBoolean() ? random.nextInt(26, 50) : quarterCount);
    assertAcceptsRunningClocks(
        getConsumer(seed),
        quarterCount,
        meterCount,
        index -> index % meterCount == stoppedMeter && index < endIndex,
        random);
  }

  @Test
  @ExpectedFailure(value = "stopped-clocks-reject-correct-records", message = ":FUTURE")
  void rejectsNoCorrectRecordBesideAMajorityOfStoppedClocks() {
    assertAcceptsRunningClocks(Consumer.JOIN, 60, 6, index -> index % 6 > 0, new Random(0));
  }

  /** The second producer's clock is behind by less than {@code ofLogTime()} accepts. */
  @ParameterizedTest
  @ValueSource(ints = {10, 15, 20})
  void rejectsNoVersionOfTwoProducersWithUnequalClocks(int stepSeconds) {
    assertAcceptsTwoProducers(1_000L * stepSeconds, 2_000L * stepSeconds);
  }

  @Test
  @ExpectedFailure(value = "unequal-producer-clocks-reject-versions", message = ":FUTURE")
  void rejectsNoVersionOfTwoDenseProducersWithUnequalClocks() {
    assertAcceptsTwoProducers(1_000, 20_000);
  }

  private static void assertAcceptsTwoProducers(long stepMillis, long skewMillis) {
    Job job = createJob(Consumer.SORTED_JOIN, EventTime.ofLogTime());
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (int index = 0; index < RECORD_COUNT; index++) {
        long time = START + index * stepMillis - index % 2 * skewMillis;
        driver.pipeInputAt("log", 0, time, new Event("key" + index, time, ""));
      }
      assertThat(driver.readOutput("rejects", String.class)).isEmpty();
    }
  }

  /** Each meter reports once in a quarter-hour. The stopped clocks stay at quarter 20. */
  private static void assertAcceptsRunningClocks(
      Consumer consumer, int quarterCount, int meterCount, IntPredicate isStopped, Random random) {
    Job job = createJob(consumer, EventTime.ofLogTime());
    var log = new ArrayList<Event>();
    var expected = new ArrayList<String>();
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (int index = 0; index < quarterCount * meterCount; index++) {
        int quarter = index / meterCount;
        boolean stopped = quarter > 20 && isStopped.test(index);
        long time = START + (stopped ? 20 : quarter) * QUARTER;
        var event = new Event(stopped ? FAULTY_KEY : "key" + index, time, "");
        log.add(event);
        driver.pipeInputAt("log", 0, time, event);
        if (!stopped) {
          driver.pipeInputAt("events", 0, time, event);
          expected.add(event.key() + "@" + time);
        }
        if (random.nextInt(300) == 0) {
          driver.updateJob(job, Map.of());
        }
      }
      driver.finishInput();
      assertRejectsOnlyFaultyRecords(driver, log);
      assertThat(driver.readOutput("results", String.class)).containsAll(expected);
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
