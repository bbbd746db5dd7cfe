package io.weir.operator;

import static io.weir.operator.TimeJobs.HOUR;
import static io.weir.operator.TimeJobs.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.SourceStream;
import io.weir.operator.TimeJobs.Event;
import io.weir.testing.job.JobTestDriver;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A misdated version never overrides the versions that follow it in its partition. */
final class MisdatedVersionTest {
  private static final long START = 1_704_067_200_000L;
  private static final int KEY_COUNT = 3;
  private static final EventTime<Event> EVENT_TIME =
      EventTime.withBoundedDisorder(Event::time, Duration.ofSeconds(1));

  /** The operators between the source and the join. */
  enum Route {
    DIRECT,
    REDUCE,
    ORDERED_REDUCE,
    REKEYED_REDUCE,
    STATELESS,
    STATELESS_AND_REDUCE,
    TWO_REDUCES;

    DataStream<Event> addOperators(DataStream<Event> source) {
      KeyedStream<String, Event> byName = source.keyBy(String.class, Event::name);
      return switch (this) {
        case DIRECT -> source;
        case REDUCE -> source.keyBy(String.class, Event::key).reduce("last", (_, next) -> next);
        case ORDERED_REDUCE ->
            source
                .keyBy(String.class, Event::key)
                .inSourceOrder()
                .reduce("last", (_, next) -> next);
        case STATELESS ->
            byName.<Event>process("copy", Event.class, (event, context) -> context.emit(event));
        case STATELESS_AND_REDUCE -> REDUCE.addOperators(STATELESS.addOperators(source));
        case REKEYED_REDUCE -> byName.reduce("by-name", (_, next) -> next);
        case TWO_REDUCES -> REDUCE.addOperators(REKEYED_REDUCE.addOperators(source));
      };
    }
  }

  @ParameterizedTest
  @EnumSource(Route.class)
  void joinsTheLastCorrectVersionInAnyArrivalOrder(Route route) {
    for (int seed = 0; seed < 12; seed++) {
      var random = new Random(seed);
      var correct = new ArrayList<Event>();
      List<Queue<Event>> partitions =
          List.of(createPartition(0, random, correct), createPartition(1, random, correct));
      Job job = createJob(route);
      try (var driver = new JobTestDriver(job, Map.of(), Map.of("versions", 2))) {
        int firstPartitionPercent = 10 + 40 * (seed % 3);
        while (!partitions.stream().allMatch(Queue::isEmpty)) {
          int partition = random.nextInt(100) < firstPartitionPercent ? 0 : 1;
          Event version = partitions.get(partition).poll();
          if (version != null) {
            driver.pipeInputAt("versions", partition, version.time(), version);
            if (random.nextInt(25) == 0) {
              driver.updateJob(job, Map.of());
            }
          }
        }
        var expected = new ArrayList<String>();
        for (int index = 0; index < KEY_COUNT; index++) {
          String key = "key" + index;
          driver.pipeInputAt("events", 0, START + HOUR, new Event(key, START + HOUR, ""));
          expected.add(
              correct.stream()
                  .filter(version -> version.key().equals(key))
                  .max(Comparator.comparingLong(Event::time))
                  .orElseThrow()
                  .name());
        }
        driver.finishInput();
        assertThat(driver.readOutput("results", String.class))
            .as("seed=%d", seed)
            .containsExactlyInAnyOrderElementsOf(expected);
      }
    }
  }

  @Test
  void restoresTheVersionThatAMisdatedOneHidAtTheSameTime() {
    try (var driver = new JobTestDriver(createJob(Route.DIRECT), Map.of(), Map.of("versions", 2))) {
      for (int partition = 0; partition < 2; partition++) {
        pipeVersion(driver, partition, "other", 0, "");
        pipeVersion(driver, partition, "other", 0, "");
      }
      for (int index = 0; index < 100; index++) {
        pipeVersion(driver, 0, "key", index * 20_000L, "correct" + index);
      }
      pipeVersion(driver, 1, "key", 64 * 20_000L, "misdated");
      pipeVersion(driver, 1, "key", 100, "successor");
      long time = START + 64 * 20_000L;
      driver.pipeInputAt("events", 0, time, new Event("key", time, ""));
      driver.finishInput();
      assertThat(driver.readOutput("results", String.class)).containsExactly("correct64");
    }
  }

  @ParameterizedTest
  @EnumSource(Route.class)
  void rejectsAVersionBetweenAnOutageAndADelayedRecord(Route route) {
    try (var driver = new JobTestDriver(createJob(route), Map.of())) {
      for (int second = 0; second < 30; second++) {
        pipeVersion(driver, 0, "key", 1000L * second, "old");
      }
      pipeVersion(driver, 0, "key", HOUR, "new");
      pipeVersion(driver, 0, "delayed", 29_000, "");
      assertThat(lookUpVersions(driver, MINUTE, HOUR)).containsExactly("old", "old");
      assertThat(driver.readOutput("rejects", String.class)).containsExactly("30:FUTURE");
    }
  }

  @Test
  void passesNoMisdatedRecordToAVersionFunction() {
    Job job =
        createJob(
            source ->
                source
                    .keyBy(String.class, Event::key)
                    .inSourceOrder()
                    .reduce(
                        "concatenation",
                        (previous, next) ->
                            new Event(next.key(), next.time(), previous.name() + next.name())));
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (int second = 0; second < 30; second++) {
        pipeVersion(driver, 0, "key", 1000L * second, "");
      }
      pipeVersion(driver, 0, "key", 2 * HOUR, "a");
      pipeVersion(driver, 0, "other", 30_000, "");
      pipeVersion(driver, 0, "key", HOUR, "b");
      pipeVersion(driver, 0, "other", 31_000, "");
      driver.updateJob(job, Map.of());
      pipeVersion(driver, 0, "key", 32_000, "c");
      assertThat(lookUpVersions(driver, MINUTE, 3 * HOUR)).containsExactly("c", "c");
      assertThat(driver.readOutput("rejects", String.class))
          .containsExactly("30:FUTURE", "32:FUTURE");
    }
  }

  private static List<String> lookUpVersions(JobTestDriver driver, long... millis) {
    for (long each : millis) {
      driver.pipeInputAt("events", 0, START + each, new Event("key", START + each, ""));
    }
    driver.finishInput();
    return driver.readOutput("results", String.class);
  }

  /** Each key's versions end with a correct one. Those of different partitions have no ties. */
  private static Queue<Event> createPartition(int partition, Random random, List<Event> correct) {
    var versions = new ArrayDeque<Event>();
    for (int index = 0; index < 12; index++) {
      if (index >= 2 && index <= 12 - KEY_COUNT && random.nextInt(3) == 0) {
        versions.add(
            new Event(
                "key" + random.nextInt(KEY_COUNT),
                START + (20 + random.nextInt(20)) * MINUTE,
                "misdated"));
      }
      long time = START + 60 * index + 2 * random.nextInt(30) + partition;
      correct.add(new Event("key" + index % KEY_COUNT, time, partition + "-" + index));
      versions.add(correct.getLast());
    }
    return versions;
  }

  private static void pipeVersion(
      JobTestDriver driver, int partition, String key, long millis, String name) {
    driver.pipeInputAt("versions", partition, START + millis, new Event(key, START + millis, name));
  }

  private static Job createJob(Route route) {
    return createJob(route::addOperators);
  }

  private static Job createJob(UnaryOperator<DataStream<Event>> route) {
    return (graph, _) -> {
      SourceStream<Event> source = graph.readFrom("versions", TimeJobs.SOURCE, EVENT_TIME);
      TimeJobs.writeRejects("rejects", source);
      DataStream<Event> versions = route.apply(source);
      TimeJobs.writeLines(
          "results",
          graph
              .readFrom("events", TimeJobs.SOURCE, EVENT_TIME)
              .keyBy(String.class, Event::key)
              .<Event, String>joinTemporal(
                  "join",
                  versions.keyBy(String.class, Event::key),
                  String.class,
                  (_, version, output) -> output.emit(version == null ? "none" : version.name())));
    };
  }
}
