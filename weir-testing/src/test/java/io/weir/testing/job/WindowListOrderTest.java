package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.WindowedStream;
import io.weir.api.Windows;
import io.weir.testing.job.JobTestDriverTest.UnreachableSink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A window passes its records on by timestamp, partition and offset, whatever their values. */
final class WindowListOrderTest {
  private static final int PARTITION_COUNT = 3;

  record Event(int value, long time, int partition) {}

  @ParameterizedTest
  @ValueSource(strings = {"process", "coGroup", "join"})
  void ordersEqualTimestampsByPartitionAndOffset(String operation) {
    for (int seed = 0; seed < 4; seed++) {
      var random = new Random(seed);
      Job job = createJob(operation, Windows.tumbling(Duration.ofSeconds(1)));
      var events = new ArrayList<Event>();
      try (var driver = new JobTestDriver(job, Map.of(), Map.of("events", PARTITION_COUNT))) {
        driver.pipeInputAt("others", 0, 0, new Event(0, 0, 0));
        for (int index = 0; index < 100; index++) {
          var event =
              new Event(random.nextInt(), random.nextInt(4), random.nextInt(PARTITION_COUNT));
          events.add(event);
          driver.pipeInputAt("events", event.partition(), 0, event);
          if (random.nextInt(50) == 0) {
            driver.updateJob(job, Map.of());
          }
        }
        driver.finishInput();
        events.sort(Comparator.comparingLong(Event::time).thenComparingInt(Event::partition));
        assertThat(driver.readOutput("output", String.class))
            .as("seed=%d", seed)
            .isEqualTo(events.stream().map(Event::toString).toList());
      }
    }
  }

  @Test
  void joinsAHotKeyInOffsetOrder() {
    int recordCount = 10_000;
    Job job = createJob("join", Windows.sliding(Duration.ofSeconds(2), Duration.ofSeconds(1)));
    var expected = new ArrayList<String>();
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInput("others", new Event(0, 0, 0));
      for (int index = 0; index <= recordCount; index++) {
        var event = new Event(index, index < recordCount ? 0 : 1000, 0);
        driver.pipeInput("events", event);
        expected.add(event.toString());
      }
      driver.finishInput();
      // The first window lacks only the last record.
      List<String> pairs = driver.readOutput("output", String.class);
      assertThat(pairs.size()).isEqualTo(2 * recordCount + 1);
      assertThat(pairs.subList(recordCount, pairs.size()).equals(expected))
          .as("pairs in offset order")
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"join", "joinAsRightSide"})
  void ordersAHotKeyWhoseSegmentsOverlap(String operation) {
    var random = new Random(0);
    Job job = createJob(operation, Windows.tumbling(Duration.ofSeconds(1)));
    var events = new ArrayList<Event>();
    try (var driver = new JobTestDriver(job, Map.of(), Map.of("events", PARTITION_COUNT))) {
      driver.pipeInputAt("others", 0, 0, new Event(0, 0, 0));
      driver.pipeInputAt("others", 0, 0, new Event(1, 0, 0));
      for (int index = 0; index < 30_000; index++) {
        var event = new Event(random.nextInt(), random.nextInt(8), random.nextInt(PARTITION_COUNT));
        events.add(event);
        driver.pipeInputAt("events", event.partition(), 0, event);
        if (index == 15_000) {
          driver.updateJob(job, Map.of());
        }
      }
      driver.finishInput();
      events.sort(Comparator.comparingLong(Event::time).thenComparingInt(Event::partition));
      Stream<Event> expected =
          operation.equals("join")
              ? events.stream().flatMap(event -> Stream.of(event, event))
              : Stream.concat(events.stream(), events.stream());
      assertThat(
              driver
                  .readOutput("output", String.class)
                  .equals(expected.map(Event::toString).toList()))
          .as("pairs in timestamp, partition and offset order")
          .isTrue();
    }
  }

  static Job createJob(String operation, Windows windows) {
    return (graph, _) -> {
      KeyedStream<Integer, Event> keyedEvents = readEvents(graph, "events");
      WindowedStream<Integer, Event> events = keyedEvents.window(windows);
      KeyedStream<Integer, Event> others = readEvents(graph, "others");
      others
          .<String>process("copy", String.class, (event, context) -> context.emit("" + event))
          .writeTo("copies", new UnreachableSink());
      DataStream<Event> results =
          switch (operation) {
            case "process" ->
                events.<Event>process(
                    "window", Event.class, (_, list, context) -> list.forEach(context::emit));
            case "coGroup" ->
                events.<Event, Event>coGroup(
                    "window",
                    others,
                    Event.class,
                    (_, list, _, context) -> list.forEach(context::emit));
            case "joinAsRightSide" ->
                others
                    .window(windows)
                    .<Event, Event>join(
                        "window",
                        keyedEvents,
                        Event.class,
                        (_, event, output) -> output.emit(event));
            default ->
                events.<Event, Event>join(
                    "window", others, Event.class, (event, _, output) -> output.emit(event));
          };
      results.map(String.class, Event::toString).writeTo("output", new UnreachableSink());
    };
  }

  private static KeyedStream<Integer, Event> readEvents(Graph graph, String id) {
    return graph
        .readFrom(
            id,
            new InputLog(1).createSource(Event.class),
            EventTime.withBoundedDisorder(Event::time, Duration.ofMillis(10)))
        .keyBy(Integer.class, _ -> 0);
  }
}
