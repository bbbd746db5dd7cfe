package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Windows;
import io.weir.api.connector.StartPosition;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.simulation.ScriptedLog.Item;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Changes the time-zone database under a job with daily windows. */
@Tag("simulation")
@SuppressWarnings("InvalidZoneId") // The test registers its zone.
final class ZoneRulesChangeTest {
  private static final String ZONE_ID = "Test/Changing";
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final ZoneRules FORMER_RULES = ZoneRules.of(ZoneOffset.UTC);
  private static final ThreadLocal<ZoneRules> INSTALLED_RULES = new ThreadLocal<>();

  static {
    ZoneRulesProvider.registerProvider(
        new ZoneRulesProvider() {
          @Override
          protected Set<String> provideZoneIds() {
            return Set.of(ZONE_ID);
          }

          /** Null tells the JDK that the rules can change. */
          @Override
          protected ZoneRules provideRules(String zoneId, boolean forCaching) {
            ZoneRules rules = INSTALLED_RULES.get();
            return forCaching ? null : rules == null ? FORMER_RULES : rules;
          }

          @Override
          protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
            return new TreeMap<>();
          }
        });
  }

  record DayCount(long start, long end, long count) {}

  @TempDir Path directory;
  private UpdateScenario scenario;
  private int itemCount;

  @SeededTest(seedCount = 3)
  void stopsAtTheFirstChangedDayAndContinuesAfterAnUpdate(long seed) {
    startJob(seed);
    installRulesWithShortDay(3);
    appendItemsUntil(16);

    waitForFailure("the window from 1970-01-04T00:00:00Z to 1970-01-05T00:00:00Z would be from");
    assertThat(scenario.updateJob(Map.of())).isCompleted();
    appendItemsUntil(24);

    checkCounts(5);
  }

  @SeededTest(seedCount = 3)
  void refusesOtherBoundsForAnOpenDayUntilARewind(long seed) {
    startJob(seed);
    installRulesWithShortDay(1);
    var _ = scenario.updateJob(Map.of());

    waitForFailure("to which the current rules for zone=Test/Changing give other bounds");
    Map<String, String> parameters = Map.of(RuntimeParameters.ALLOW_DROPPED_STATE, "days");
    assertThat(
            scenario.callLeader(
                leader ->
                    leader.rewindJob(
                        "job",
                        spec -> spec.withParameters(parameters),
                        StartPosition.earliest(),
                        false)))
        .isCompleted();
    appendItemsUntil(24);

    checkCounts(5);
  }

  @SeededTest(seedCount = 3)
  void continuesWithTheFormerDatabase(long seed) {
    startJob(seed);
    installRulesWithShortDay(1);
    var _ = scenario.updateJob(Map.of());
    waitForFailure("give other bounds");

    INSTALLED_RULES.set(FORMER_RULES);
    assertThat(scenario.updateJob(Map.of())).isCompleted();
    appendItemsUntil(24);

    checkCounts(5);
  }

  @SeededTest(seedCount = 3)
  void ignoresAChangeOfDaysThatHaveFired(long seed) {
    startJob(seed);
    appendItemsUntil(16);
    waitForDays(3);
    ZoneOffset offset = ZoneOffset.ofHours(1);
    INSTALLED_RULES.set(createRules(1, offset, ZoneOffset.UTC));

    assertThat(scenario.updateJob(Map.of())).isCompleted();
    appendItemsUntil(24);

    INSTALLED_RULES.set(FORMER_RULES);
    checkCounts(5);
  }

  /** Only day 0 and a day far ahead have a record, and the rules change one day. */
  @SeededTest(seedCount = 4)
  void checksOnlyTheDaysThatHaveARecord(long seed) {
    int farDay = 20 + 1000 * (int) seed;
    createScenario(seed, item -> item.id() == 0 ? computeTime(0) : farDay * DAY_MILLIS + 1);
    scenario.submitJob(Map.of());
    appendItemsUntil(2);
    scenario.advanceClock(2000);
    int changedDay = 2 + new Random(seed).nextInt(farDay - 4);
    ZoneOffset summer = ZoneOffset.ofHours(1);
    List<ZoneOffsetTransition> transitions =
        List.of(
            ZoneOffsetTransition.of(
                LocalDate.ofEpochDay(changedDay).atTime(3, 0), ZoneOffset.UTC, summer),
            ZoneOffsetTransition.of(
                LocalDate.ofEpochDay(changedDay + 1).atTime(3, 0), summer, ZoneOffset.UTC));
    INSTALLED_RULES.set(
        ZoneRules.of(ZoneOffset.UTC, ZoneOffset.UTC, List.of(), transitions, List.of()));

    assertThat(scenario.updateJob(Map.of())).isCompleted();
    appendItemsUntil(3);
    waitForDays(1);

    installRulesWithShortDay(farDay);
    var _ = scenario.updateJob(Map.of());
    waitForFailure("give other bounds");
  }

  /** While records keep arriving, only the senders' combiners have the day's accumulator. */
  @SeededTest(seedCount = 4)
  void refusesOtherBoundsForADayThatOnlyTheSendersHold(long seed) {
    createScenario(seed, _ -> computeTime(3));
    scenario.appendReadingsContinuously(5);
    scenario.submitJob(Map.of());
    scenario.advanceClock(2000);
    installRulesWithShortDay(0);
    waitForFailure("would be from");

    var _ = scenario.updateJob(Map.of());

    waitForFailure("give other bounds");
  }

  /** Leaves the second day open. */
  private void startJob(long seed) {
    createScenario(seed, item -> computeTime(item.id()));
    scenario.submitJob(Map.of());
    appendItemsUntil(7);
    waitForDays(1);
  }

  private void createScenario(long seed, ToLongFunction<Item> timeFunction) {
    INSTALLED_RULES.set(FORMER_RULES);
    scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, builder) ->
                builder.writeRows(
                    builder
                        .readLog(
                            "readings",
                            scenario.readings,
                            EventTime.<Item>withBoundedDisorder(timeFunction, Duration.ZERO)
                                .withoutJumpConfirmation())
                        .windowAll(Windows.calendarDays(ZoneId.of(ZONE_ID)))
                        .aggregate(Aggregation.count())
                        .<DayCount>process(
                            "days",
                            DayCount.class,
                            (day, count, context) ->
                                context.emit(new DayCount(day.start(), day.end(), count))),
                    "counts",
                    DayCount.class));
    scenario.cluster.expectedErrors.add("zone=" + ZONE_ID);
  }

  /** Four items for each day of UTC, of which the last is at 23:30. */
  private static long computeTime(int itemId) {
    return (itemId + 1) * DAY_MILLIS / 4 - Duration.ofMinutes(30).toMillis();
  }

  private void appendItemsUntil(int count) {
    for (; itemCount < count; itemCount++) {
      assertThat(scenario.appendReading(itemCount % 2).id()).isEqualTo(itemCount);
    }
  }

  /** Restarts the workers with a database in which the day {@code dayIndex} has 23 hours. */
  private void installRulesWithShortDay(int dayIndex) {
    INSTALLED_RULES.set(createRules(dayIndex, ZoneOffset.UTC, ZoneOffset.ofHours(1)));
    scenario
        .cluster
        .getLastRecord()
        .deployment()
        .placement()
        .workers()
        .forEach(worker -> scenario.cluster.restartNode(worker.id(), 100));
    scenario.advanceClock(5000);
  }

  private static ZoneRules createRules(int dayIndex, ZoneOffset before, ZoneOffset after) {
    var transition =
        ZoneOffsetTransition.of(LocalDate.ofEpochDay(dayIndex).atTime(3, 0), before, after);
    return ZoneRules.of(before, before, List.of(transition), List.of(transition), List.of());
  }

  private void waitForFailure(String message) {
    scenario.waitUntil(
        () ->
            scenario
                .callLeader(leader -> CompletableFuture.completedFuture(leader.getJob("job")))
                .join()
                .toString()
                .contains(message));
  }

  private void waitForDays(int dayCount) {
    scenario.waitUntil(() -> readCounts().size() >= dayCount);
  }

  private List<DayCount> readCounts() {
    return scenario.readRows("counts").stream()
        .map(
            row ->
                new DayCount(
                    Long.parseLong(row.get("start")),
                    Long.parseLong(row.get("end")),
                    Long.parseLong(row.get("count"))))
        .distinct()
        .toList();
  }

  /** Compares the output with the first days under the installed rules. */
  private void checkCounts(int dayCount) {
    waitForDays(dayCount);
    ZoneId zone = ZoneId.of(ZONE_ID);
    var countsByDate = new TreeMap<LocalDate, Long>();
    for (int id = 0; id < itemCount; id++) {
      countsByDate.merge(
          LocalDate.ofInstant(Instant.ofEpochMilli(computeTime(id)), zone), 1L, Long::sum);
    }
    assertThat(readCounts())
        .containsExactlyInAnyOrderElementsOf(
            countsByDate.entrySet().stream()
                .limit(dayCount)
                .map(
                    entry ->
                        new DayCount(
                            entry.getKey().atStartOfDay(zone).toEpochSecond() * 1000,
                            entry.getKey().plusDays(1).atStartOfDay(zone).toEpochSecond() * 1000,
                            entry.getValue()))
                .toList());
  }
}
