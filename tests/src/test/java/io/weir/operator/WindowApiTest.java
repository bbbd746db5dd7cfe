package io.weir.operator;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.Windows;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import io.weir.testing.job.JobTestDriver;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When windows fire, what the built-in aggregations return, and which graphs are refused. */
final class WindowApiTest {
  record Event(String key, long time, long amount) {}

  record Name(String text) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Name name && text.equalsIgnoreCase(name.text);
    }

    @Override
    public int hashCode() {
      return text.toLowerCase(Locale.ROOT).hashCode();
    }
  }

  private static final Windows TUMBLING = Windows.tumbling(ofMillis(100));

  @Test
  void firesSlidingWindowsWhenTheWatermarkReachesTheirEnd() {
    try (var driver = startCount(Windows.sliding(ofMillis(30), ofMillis(20)))) {
      confirmFirstTime(driver);
      driver.pipeInput("events", new Event("a", 25, 1), new Event("a", 29, 1));
      assertThat(readLines(driver)).isEmpty();
      driver.pipeInput("events", new Event("a", 30, 1));
      assertThat(readLines(driver)).containsExactly("a 0..30 2");
      driver.finishInput();
      assertThat(readLines(driver)).containsExactly("a 20..50 3");
    }
  }

  @Test
  void endsASessionExactlyOneGapAfterItsLastRecord() {
    try (var driver = startCount(Windows.session(ofMillis(10)))) {
      confirmFirstTime(driver);
      driver.pipeInput(
          "events", new Event("a", 5, 1), new Event("a", 14, 1), new Event("b", 23, 1));
      assertThat(readLines(driver)).isEmpty();
      driver.pipeInput("events", new Event("a", 24, 1));
      assertThat(readLines(driver)).containsExactly("a 5..24 2");
      driver.finishInput();
      assertThat(readLines(driver)).containsExactlyInAnyOrder("b 23..33 1", "a 24..34 1");
    }
  }

  @Test
  void computesTheBuiltInAggregations() {
    Comparator<Event> byAmount = Comparator.comparingLong(Event::amount);
    assertThat(aggregateSample(Aggregation.sum(Event::amount))).isEqualTo("6");
    assertThat(aggregateSample(Aggregation.min(Event::amount))).isEqualTo("-3");
    assertThat(aggregateSample(Aggregation.max(Event::amount))).isEqualTo("7");
    assertThat(aggregateSample(Aggregation.average(Event::amount)))
        .isEqualTo("Average[sum=6, count=3]");
    assertThat(aggregateSample(Aggregation.minBy(Event.class, byAmount))).contains("time=3");
    assertThat(aggregateSample(Aggregation.maxBy(Event.class, byAmount))).contains("time=2");
  }

  @Test
  void reducesEachWindow() {
    Job job =
        createJob(
            events ->
                keyByName(events)
                    .window(TUMBLING)
                    .reduce(
                        (left, right) -> new Event(left.key(), 0, left.amount() + right.amount()))
                    .process(
                        "window",
                        String.class,
                        (window, sum, context) ->
                            context.emit(window.start() + " " + sum.amount())));
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInput(
          "events", new Event("a", 1, 1), new Event("a", 2, 2), new Event("a", 100, 4));
      driver.finishInput();
      assertThat(readLines(driver)).containsExactly("0 3", "100 4");
    }
  }

  @Test
  void emitsARunningReductionAfterEachRecord() {
    Job job =
        createJob(
            events ->
                keyByName(events)
                    .reduce(
                        "sum",
                        (left, right) -> new Event(left.key(), 0, left.amount() + right.amount()))
                    .map(String.class, event -> event.key() + event.amount()));
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInput("events", new Event("a", 1, 1), new Event("a", 2, 2), new Event("a", 3, 4));
      assertThat(readLines(driver)).containsExactly("a1", "a3", "a7");
    }
  }

  @Test
  void comparesKeysByTheirComponentsDespiteACustomEquals() {
    Job job =
        createJob(
            events ->
                events
                    .keyBy(Name.class, event -> new Name(event.key()))
                    .window(TUMBLING)
                    .aggregate(Aggregation.count())
                    .process(
                        "window",
                        String.class,
                        (_, count, context) -> context.emit(context.getKey().text() + count)));
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInput("events", new Event("a", 1, 1), new Event("A", 2, 1), new Event("a", 3, 1));
      driver.finishInput();
      assertThat(readLines(driver)).containsExactlyInAnyOrder("a2", "A1");
    }
  }

  /** The keys first repeat, then overflow the cache before the shuffle, and then repeat again. */
  @Test
  void countsEveryRecordWhileTheKeyDistributionChanges() {
    List<Event> events =
        IntStream.range(0, 60_000)
            .mapToObj(
                index ->
                    new Event("k" + index % (index / 20_000 == 1 ? 15_000 : 7), index / 1000, 1))
            .toList();
    for (Windows windows : List.of(TUMBLING, Windows.session(ofMillis(100)))) {
      try (var driver = startCount(windows)) {
        driver.pipeInput("events", events.toArray());
        driver.finishInput();
        Map<String, Long> counts =
            readLines(driver).stream()
                .map(line -> line.split(" "))
                .collect(Collectors.toMap(words -> words[0], words -> Long.valueOf(words[2])));
        assertThat(counts)
            .isEqualTo(
                events.stream().collect(Collectors.groupingBy(Event::key, Collectors.counting())));
      }
    }
  }

  @Test
  void refusesInvalidWindowsAndBounds() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Windows.sliding(ofMillis(10), ofMillis(11)))
        .withMessageContaining("slideMillis=11");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Windows.sliding(Duration.ofHours(1), ofMillis(1001)))
        .withMessageContaining("paneCount=3600000");
    assertRefused(
        "needs tumbling, sliding or calendar windows",
        events ->
            keyByName(events)
                .window(Windows.session(ofMillis(5)))
                .join("join", keyByName(events), String.class, (_, _, output) -> output.emit("")));
    assertRefused(
        "lowerBound=PT0.002S",
        events ->
            keyByName(events)
                .joinInterval(
                    "join",
                    keyByName(events),
                    ofMillis(2),
                    ofMillis(1),
                    String.class,
                    (_, _, output) -> output.emit("")));
  }

  @Test
  void refusesAnUpdateThatChangesTheWindows() {
    try (var driver = startCount(Windows.session(ofMillis(10)))) {
      Job changed = createAggregateJob(Windows.session(ofMillis(20)), Aggregation.count());
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(changed, Map.of()))
          .withMessageContaining("gapMillis=20");
    }
  }

  private static void assertRefused(
      String message, Function<DataStream<Event>, DataStream<String>> operators) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new JobTestDriver(createJob(operators), Map.of()))
        .withMessageContaining(message);
  }

  private static String aggregateSample(Aggregation<Event, ?> aggregation) {
    try (var driver = new JobTestDriver(createAggregateJob(TUMBLING, aggregation), Map.of())) {
      driver.pipeInput("events", new Event("a", 1, 2), new Event("a", 2, 7), new Event("a", 3, -3));
      driver.finishInput();
      return String.join("\n", readLines(driver)).replace("a 0..100 ", "");
    }
  }

  private static JobTestDriver startCount(Windows windows) {
    return new JobTestDriver(createAggregateJob(windows, Aggregation.count()), Map.of());
  }

  /**
   * Gives the partition a negative log time, with records of a key that {@link #readLines} omits.
   */
  private static void confirmFirstTime(JobTestDriver driver) {
    for (long time = -10_000; time < 0; time += 2_000) {
      driver.pipeInput("events", new Event("first", time, 1));
    }
  }

  private static List<String> readLines(JobTestDriver driver) {
    return driver.readOutput("lines", String.class).stream()
        .filter(line -> !line.startsWith("first "))
        .toList();
  }

  private static KeyedStream<String, Event> keyByName(DataStream<Event> events) {
    return events.keyBy(String.class, Event::key);
  }

  private static Job createAggregateJob(Windows windows, Aggregation<Event, ?> aggregation) {
    return createJob(
        events ->
            keyByName(events)
                .window(windows)
                .aggregate(aggregation)
                .process(
                    "window",
                    String.class,
                    (window, result, context) ->
                        context.emit(
                            "%s %d..%d %s"
                                .formatted(
                                    context.getKey(), window.start(), window.end(), result))));
  }

  private static Job createJob(Function<DataStream<Event>, DataStream<String>> operators) {
    return createJob(Duration.ZERO, operators);
  }

  /** The driver replaces both connectors, so nothing connects to the address. */
  static Job createJob(
      Duration disorder, Function<DataStream<Event>, DataStream<String>> operators) {
    KafkaSettings kafka = KafkaSettings.fromParameters(Map.of("bootstrap-servers", "127.0.0.1:1"));
    var source =
        new KafkaSource<>(
            kafka, "events", Event.class, Json.createDecoder(Event.class, JsonNaming.UNCHANGED));
    return (graph, _) ->
        operators
            .apply(
                graph.readFrom(
                    "events", source, EventTime.withBoundedDisorder(Event::time, disorder)))
            .writeTo(
                "lines", KafkaSink.<String>ofStringKey(kafka, "lines", _ -> null, (_, _) -> {}));
  }
}
