package io.weir.operator;

import static io.weir.operator.TimeJobs.CENTURY;
import static io.weir.operator.TimeJobs.HOUR;
import static io.weir.operator.TimeJobs.MINUTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.SourceStream;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.operator.TimeJobs.Event;
import io.weir.testing.job.JobTestDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * On any route to a join, a refuted version moves no other version or tombstone, and has no effect
 * before its own time, or from its partition's next entry of its key on.
 */
final class VersionRoutePropertyTest {
  private static final long START = 1_704_067_200_000L;
  private static final int KEY_COUNT = 3;
  private static final int STEP_COUNT = 40;
  private static final long[] INTERVALS = {1_000, MINUTE, HOUR};
  private static final long[] LEADS = {10 * MINUTE, 25 * MINUTE, 2 * HOUR, 240 * HOUR, CENTURY};
  private static final EventTime<Event> EVENT_TIME =
      EventTime.withBoundedDisorder(Event::time, Duration.ofSeconds(1));

  private enum Kind {
    CORRECT,
    MISDATED,
    TOMBSTONE
  }

  /** {@code logTime} is the highest correct time of the partition up to this entry. */
  private record Entry(String sourceId, int partition, Kind kind, long logTime, Event event) {}

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("weir.seedCount", 90));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesTheBatchOracle(int seed) {
    var random = new SplittableRandom(seed);
    long interval = INTERVALS[seed % INTERVALS.length];
    List<List<Entry>> logs =
        List.of(
            generateLog("routed", 0, START, interval, random),
            generateLog("routed", 1, START + 1, interval, random),
            generateLog("deleting", 0, START + 2, interval, random));
    List<Entry> readings = generateReadings(interval);
    long routeSeed = random.nextLong();
    Job job = createJob(routeSeed, random.nextBoolean());
    try (var driver = new JobTestDriver(job, Map.of(), Map.of("routed", 2))) {
      var inputs = new ArrayList<>(logs.stream().map(List::iterator).toList());
      inputs.add(readings.iterator());
      var lines = new ArrayList<String>();
      while (!inputs.isEmpty()) {
        // The readings are last and most numerous. They must keep up for the join to prune.
        Iterator<Entry> input = inputs.get(Math.min(random.nextInt(6), inputs.size() - 1));
        pipeEntry(driver, input.next());
        inputs.removeIf(iterator -> !iterator.hasNext());
        if (random.nextInt(10) == 0) {
          lines.addAll(driver.readOutput("results", String.class));
        }
        if (random.nextInt(100) == 0) {
          updateJob(driver, createJob(routeSeed, random.nextBoolean()));
        }
      }
      driver.finishInput();
      lines.addAll(driver.readOutput("results", String.class));
      var results = new HashMap<String, String>();
      for (String line : lines) {
        String[] names = line.split("=", 2);
        assertThat(results.put(names[0], names[1])).isNull();
      }
      for (Entry reading : readings) {
        assertThat(results.get(reading.event().name()))
            .as("seed=%d reading=%s", seed, reading.event().name())
            .isIn(computeAllowedNames(logs, reading.event()));
      }
    }
  }

  /** Returns the last correct entry's name, and those of the misdated ones in effect. */
  private static Set<String> computeAllowedNames(List<List<Entry>> logs, Event reading) {
    var names = new HashSet<String>();
    var correct = new ArrayList<Entry>();
    for (List<Entry> log : logs) {
      for (Entry entry : log.reversed()) {
        if (entry.event().key().equals(reading.key()) && entry.logTime() <= reading.time()) {
          if (entry.kind() != Kind.MISDATED) {
            correct.add(entry);
            break;
          }
          if (entry.event().time() <= reading.time()) {
            names.add(entry.event().name());
          }
        }
      }
    }
    names.add(
        correct.stream()
            .max(Comparator.comparingLong(Entry::logTime))
            .map(entry -> entry.event().name())
            .orElse("none"));
    return names;
  }

  /** A correct version follows each misdated one, at most after a tombstone, and refutes it. */
  private static List<Entry> generateLog(
      String sourceId, int partition, long startTime, long interval, SplittableRandom random) {
    var log = new ArrayList<Entry>();
    for (int step = 0; step < STEP_COUNT; step++) {
      long logTime = startTime + step * interval;
      var kinds = new ArrayList<>(List.of(Kind.CORRECT));
      if (step >= 2 && step < STEP_COUNT - 1 && random.nextInt(5) == 0) {
        kinds.add(Kind.MISDATED);
      }
      if (sourceId.equals("deleting") && random.nextBoolean()) {
        kinds.add(Kind.TOMBSTONE);
      }
      for (Kind kind : kinds) {
        long lead = kind == Kind.MISDATED ? interval + LEADS[random.nextInt(LEADS.length)] : 0;
        String name =
            kind == Kind.TOMBSTONE
                ? "none"
                : "%s-%s-%d-%d".formatted(kind, sourceId, partition, step);
        var event = new Event("key" + random.nextInt(KEY_COUNT), logTime + lead, name);
        log.add(new Entry(sourceId, partition, kind, logTime, event));
      }
    }
    return log;
  }

  /** Returns a reading for each key in each step. Those of the last step are 20 days later. */
  private static List<Entry> generateReadings(long interval) {
    var readings = new ArrayList<Entry>();
    for (int step = 0; step <= STEP_COUNT; step++) {
      long time = START + step * interval + (step < STEP_COUNT ? interval / 2 : 480 * HOUR);
      for (int index = 0; index < KEY_COUNT; index++) {
        var event = new Event("key" + index, time, "key" + index + "@" + step);
        readings.add(new Entry("events", 0, Kind.CORRECT, time, event));
      }
    }
    return readings;
  }

  private static void pipeEntry(JobTestDriver driver, Entry entry) {
    Event event = entry.event();
    if (entry.kind() == Kind.TOMBSTONE) {
      driver.pipeTombstone(entry.sourceId(), entry.partition(), START, event.key().getBytes(UTF_8));
    } else {
      driver.pipeInputAt(entry.sourceId(), entry.partition(), event.time(), event);
    }
  }

  /** The branches divide the records as before, which is what the override declares. */
  private static void updateJob(JobTestDriver driver, Job job) {
    try {
      driver.updateJob(job, Map.of());
    } catch (IllegalArgumentException refusal) {
      String overrides = refusal.getMessage().substring(refusal.getMessage().lastIndexOf('=') + 1);
      assertThat(overrides.split(",")).allMatch(override -> override.endsWith(":code"));
      driver.updateJob(job, Map.of("weir.allow-partial-results", overrides));
    }
  }

  private static Job createJob(long routeSeed, boolean broadcast) {
    return (graph, _) -> {
      var random = new SplittableRandom(routeSeed);
      SourceStream<Event> source = graph.readFrom("routed", TimeJobs.SOURCE, EVENT_TIME);
      source.getRejects().discard();
      DataStream<Event> routed = source;
      boolean endsStateful = random.nextInt(3) > 0;
      for (int count = Math.max(1, random.nextInt(4)); count > 0; count--) {
        boolean stateful = endsStateful && (count == 1 || random.nextBoolean());
        routed = addRandomOperator(routed, "operator" + count, stateful, random);
      }
      SourceStream<Event> deleting =
          graph.readFrom("deleting", TimeJobs.SOURCE_WITH_KEYS, EVENT_TIME);
      deleting.getRejects().discard();
      if (random.nextInt(4) == 0) {
        TimeJobs.writeLines("log", routed.union(deleting).map(String.class, Event::name));
      }
      KeyedStream<String, Event> versions = routed.union(deleting).keyBy(String.class, Event::key);
      KeyedStream<String, Event> events =
          graph
              .readFrom("events", TimeJobs.SOURCE, EVENT_TIME.withoutJumpConfirmation())
              .keyBy(String.class, Event::key);
      TemporalJoinFunction<Event, Event, String> function =
          (event, version, output) ->
              output.emit(event.name() + "=" + (version == null ? "none" : version.name()));
      TimeJobs.writeLines(
          "results",
          broadcast
              ? events.joinBroadcast("join", versions, String.class, function)
              : events.joinTemporal("join", versions, String.class, function));
    };
  }

  /** Adds a function with a random key, or a union of two branches that divide the records. */
  private static DataStream<Event> addRandomOperator(
      DataStream<Event> input, String id, boolean stateful, SplittableRandom random) {
    if (random.nextInt(5) == 0) {
      int mask = 1 << random.nextInt(3);
      DataStream<Event> left = input.filter(event -> (event.name().hashCode() & mask) == 0);
      DataStream<Event> right = input.filter(event -> (event.name().hashCode() & mask) != 0);
      return addRandomOperator(left, id + "-left", stateful, random)
          .union(addRandomOperator(right, id + "-right", stateful, random));
    }
    if (!stateful && random.nextInt(3) == 0) {
      return input;
    }
    KeyedStream<String, Event> keyed =
        switch (random.nextInt(3)) {
          case 0 -> input.keyBy(String.class, Event::key);
          case 1 -> input.keyBy(String.class, Event::name);
          default -> input.keyBy(String.class, event -> "group" + event.name().hashCode() % 5);
        };
    return stateful
        ? keyed.reduce(id, (_, next) -> next)
        : keyed.<Event>process(id, Event.class, (event, context) -> context.emit(event));
  }
}
