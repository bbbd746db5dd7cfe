package io.weir.simulation;

import static io.weir.simulation.UpdateScenario.REGION_NAME;
import static io.weir.simulation.UpdateScenario.REGION_PARAMETER;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.simulation.ScriptedLog.Item;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each record of a random log is processed at its own time or is a reject, whatever the clocks,
 * pauses, restarts and regions.
 */
@Tag("simulation")
final class EventTimePropertyTest {
  private static final long MINUTE = 60_000;
  private static final long DAY = 1_440 * MINUTE;
  private static final long START = 100 * DAY;
  private static final long[] STEPS = {10, 700, 20_000, 4 * MINUTE, 15 * MINUTE};
  private static final long[] ERRORS = {3_000, 4 * MINUTE, 30 * MINUTE, DAY, -2_000, -10 * MINUTE};
  private static final long[] CLOCKS = {0, START, START + 60 * MINUTE, START + 3 * DAY};
  private static final List<String> SINK_IDS = List.of("times", "counts", "joined", "rejects");
  private static final Map<String, String> REGIONS =
      Map.of(REGION_PARAMETER, "joined-copy,rejects-copy");

  /** The input number of the versions. The partitions of the readings have 0 and 1. */
  private static final int VERSIONS = 2;

  private enum Kind {
    BOUNDED_DISORDER,
    WITHIN_LOG_TIME,
    LOG_TIME,
    RECORD_TIMESTAMP
  }

  /** {@code id} is that of the entry's {@link Item}. */
  private record Entry(int input, int offset, int id, long time, boolean heartbeat) {}

  record Row(long key, long value) {}

  @TempDir private Path directory;
  private Kind kind;
  private long latenessMillis;
  private boolean feedsJoin;

  @SeededTest(seedCount = 24)
  void matchesASequentialReplay(long seed) {
    var random = new SplittableRandom(seed);
    kind = Kind.values()[(int) (seed % Kind.values().length)];
    latenessMillis =
        kind == Kind.LOG_TIME ? 0 : new long[] {0, 5_000, 2 * MINUTE}[random.nextInt(3)];
    feedsJoin = random.nextInt(3) > 0;
    boolean misdated = seed % 5 > 0;
    List<Entry> log = generateLog(misdated, random);

    UpdateScenario replay = createScenario(seed, "replay", random);
    log.forEach(entry -> appendEntry(replay, entry));
    replay.submitJob(Map.of());
    finishJob(replay);
    checkOwnTimes(replay, log);
    if (!misdated) {
      assertThat(readRows(replay, "rejects")).isEmpty();
    }

    UpdateScenario live = createScenario(seed, "live", random);
    live.submitJob(random.nextInt(4) > 0 ? REGIONS : Map.of());
    for (Entry entry : log) {
      appendEntry(live, entry);
      injectFault(live, random);
    }
    finishJob(live);
    for (String sinkId : SINK_IDS) {
      assertThat(readRows(live, sinkId)).as(sinkId).isEqualTo(readRows(replay, sinkId));
    }
    assertThat(readRows(live, "joined-copy")).isEqualTo(readRows(replay, "joined"));
    assertThat(readRows(live, "rejects-copy")).isEqualTo(readRows(replay, "rejects"));
  }

  private void checkOwnTimes(UpdateScenario scenario, List<Entry> log) {
    List<Row> rejects = readRows(scenario, "rejects");
    List<Entry> accepted =
        log.stream()
            .filter(entry -> !entry.heartbeat())
            .filter(entry -> !rejects.contains(new Row(entry.input(), entry.offset())))
            .toList();
    List<Entry> readings = accepted.stream().filter(entry -> entry.input() != VERSIONS).toList();
    List<Row> times = readRows(scenario, "times");
    assertThat(times.stream().map(row -> (int) row.key()))
        .isEqualTo(readings.stream().map(Entry::id).toList());
    var joined = new ArrayList<Row>();
    for (int index = 0; index < readings.size(); index++) {
      Entry reading = readings.get(index);
      long time = times.get(index).value();
      assertThat(time).as("%s", reading).isIn(listAllowedTimes(reading, log));
      joined.add(new Row(reading.id(), feedsJoin ? findVersionId(accepted, time) : -1));
    }
    assertThat(readRows(scenario, "joined")).isEqualTo(joined);
    var counts = new TreeMap<Long, Long>();
    times.forEach(row -> counts.merge(row.value() / MINUTE, 1L, Long::sum));
    assertThat(
            readRows(scenario, "counts").stream().collect(Collectors.toMap(Row::key, Row::value)))
        .isEqualTo(counts);
  }

  /** A log time can be that of a preceding entry which is at most 5 minutes ahead. */
  private List<Long> listAllowedTimes(Entry reading, List<Entry> log) {
    return log.stream()
        .filter(entry -> entry.input() == reading.input() && entry.offset() <= reading.offset())
        .map(Entry::time)
        .filter(time -> time >= reading.time())
        .filter(time -> time <= reading.time() + (kind == Kind.LOG_TIME ? 5 * MINUTE : 0))
        .toList();
  }

  private static long findVersionId(List<Entry> accepted, long time) {
    return accepted.stream()
        .filter(entry -> entry.input() == VERSIONS && entry.time() <= time)
        .mapToInt(Entry::id)
        .max()
        .orElse(-1);
  }

  /** Each input has dense and sparse phases, and bursts of up to 5 misdated entries. */
  private List<Entry> generateLog(boolean misdated, SplittableRandom random) {
    var log = new ArrayList<Entry>();
    long[] times = {START, START, START};
    long[] errors = new long[times.length];
    int[] errorCounts = new int[times.length];
    int[] offsets = new int[times.length];
    long step = STEPS[random.nextInt(STEPS.length)];
    while (log.size() < 120) {
      int input = random.nextInt(times.length);
      step = random.nextInt(30) == 0 ? STEPS[random.nextInt(STEPS.length)] : step;
      times[input] += random.nextLong(2 * step);
      if (misdated && random.nextInt(12) == 0) {
        errors[input] = ERRORS[random.nextInt(ERRORS.length)];
        errorCounts[input] = random.nextBoolean() ? 1 : random.nextInt(1, 6);
      }
      long error = errorCounts[input]-- > 0 ? errors[input] : 0;
      long delay = input == VERSIONS ? 0 : random.nextLong(latenessMillis + 1);
      int id = input == VERSIONS ? offsets[VERSIONS] : offsets[0] + offsets[1];
      log.add(
          new Entry(
              input, offsets[input]++, id, times[input] + error - delay, random.nextInt(8) == 0));
    }
    return log;
  }

  private static void appendEntry(UpdateScenario scenario, Entry entry) {
    ScriptedLog log = entry.input() == VERSIONS ? scenario.versions : scenario.readings;
    log.clockOffsetMillis = entry.time() - scenario.queue.getMillis();
    Item item = log.appendItem(entry.input() % VERSIONS);
    if (entry.heartbeat()) {
      log.heartbeatIds.add(item.id());
    }
  }

  private static void injectFault(UpdateScenario scenario, SplittableRandom random) {
    List<String> workerIds = scenario.cluster.workerIds;
    switch (random.nextInt(40)) {
      case 0 -> {
        scenario.cluster.restartNode(workerIds.get(random.nextInt(workerIds.size())), 100);
        scenario.advanceClock(5_000);
      }
      case 1, 2 ->
          scenario.pausedRegionName = List.of("", "main", REGION_NAME).get(random.nextInt(3));
      case 3, 4, 5, 6 -> scenario.advanceClock(1_500);
      default -> scenario.advanceClock(random.nextInt(30));
    }
  }

  private static void finishJob(UpdateScenario scenario) {
    scenario.pausedRegionName = "";
    scenario.inputEnded = true;
    scenario.waitUntil(() -> !scenario.cluster.getLastRecord().isActive());
  }

  private static List<Row> readRows(UpdateScenario scenario, String sinkId) {
    return scenario.readRows(sinkId).stream()
        .map(row -> new Row(Long.parseLong(row.get("key")), Long.parseLong(row.get("value"))))
        .sorted(Comparator.comparingLong(Row::key).thenComparingLong(Row::value))
        .toList();
  }

  private UpdateScenario createScenario(long seed, String name, SplittableRandom random) {
    var scenario = new UpdateScenario(seed, directory.resolve(name), this::addOperators);
    scenario.readings.hasTimestamps = true;
    scenario.versions.hasTimestamps = true;
    long clockOffsetMillis = CLOCKS[random.nextInt(CLOCKS.length)];
    scenario.cluster.nodes.values().forEach(node -> node.clockOffsetMillis = clockOffsetMillis);
    return scenario;
  }

  private EventTime<Item> createEventTime() {
    Duration lateness = Duration.ofMillis(latenessMillis);
    return switch (kind) {
      case BOUNDED_DISORDER -> EventTime.withBoundedDisorder(Item::timestamp, lateness);
      case WITHIN_LOG_TIME -> EventTime.withinLogTime(Item::timestamp, lateness, Duration.ZERO);
      case LOG_TIME -> EventTime.ofLogTime();
      case RECORD_TIMESTAMP -> EventTime.ofRecordTimestamp(lateness);
    };
  }

  private void addOperators(UpdateScenario scenario, UpdateScenario.Builder builder) {
    SourceStream<Item> readings = builder.readLog("readings", scenario.readings, createEventTime());
    SourceStream<Item> versions =
        builder.readLog(
            "versions",
            scenario.versions,
            EventTime.withBoundedDisorder(Item::timestamp, Duration.ZERO));
    builder.writeRows(
        readings
            .keyBy(Integer.class, Item::id)
            .<Row>process(
                "time",
                Row.class,
                (item, context) -> context.emit(new Row(item.id(), context.getTimestamp()))),
        "times",
        Row.class);
    builder.writeRows(
        readings
            .windowAll(Windows.tumbling(Duration.ofMillis(MINUTE)))
            .aggregate(Aggregation.count())
            .<Row>process(
                "count",
                Row.class,
                (window, count, context) -> context.emit(new Row(window.start() / MINUTE, count))),
        "counts",
        Row.class);
    DataStream<Row> joined =
        feedsJoin
            ? readings
                .keyBy(Integer.class, _ -> 0)
                .<Item, Row>joinTemporal(
                    "join",
                    versions.keyBy(Integer.class, _ -> 0),
                    Row.class,
                    (item, version, output) ->
                        output.emit(new Row(item.id(), version == null ? -1 : version.id())))
            : readings.map(Row.class, item -> new Row(item.id(), -1));
    if (!feedsJoin) {
      versions.discard();
    }
    DataStream<Row> rejects =
        readings
            .getRejects()
            .map(Row.class, reject -> new Row(reject.partition(), reject.offset()))
            .union(
                versions.getRejects().map(Row.class, reject -> new Row(VERSIONS, reject.offset())));
    for (String suffix : List.of("", "-copy")) {
      builder.writeRows(joined, "joined" + suffix, Row.class);
      builder.writeRows(rejects, "rejects" + suffix, Row.class);
    }
  }
}
