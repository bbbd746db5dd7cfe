package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.simulation.ScriptedLog.Item;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** A job that fails at a version out of order continues exactly after the advised update. */
@Tag("simulation")
final class VersionTimeUpdateTest {
  private static final String DECLARATION = "withVersionsAtLogTime()";

  record Joined(long time, int versionId) {}

  @TempDir private Path directory;

  @SeededTest(seedCount = 4)
  void continuesAtTheVersionThatFailedTheJob(long seed) {
    var scenario = new UpdateScenario(seed, directory, VersionTimeUpdateTest::addOperators);
    scenario.cluster.expectedErrors.add(DECLARATION);
    appendItem(scenario, scenario.versions, 4_000);
    scenario.submitJob(Map.of());
    scenario.advanceClock(3_000);
    appendItem(scenario, scenario.versions, 2_000);
    appendItem(scenario, scenario.readings, 3_000);
    appendItem(scenario, scenario.readings, 4_000);
    scenario.waitUntil(() -> scenario.cluster.getLastRecord().errors().size() > 1);
    assertThat(scenario.cluster.getLastRecord().errors().getLast().error().message())
        .contains(DECLARATION);

    assertThat(scenario.updateJob(Map.of("at-log-time", "true"))).isCompleted();
    scenario.inputEnded = true;
    scenario.waitUntil(() -> !scenario.cluster.getLastRecord().isActive());
    assertThat(scenario.readRows("joined").stream().map(row -> row.values().stream().sorted()))
        .map(values -> String.join(" ", values.toList()))
        .containsExactlyInAnyOrder("-1 3000", "1 4000");
  }

  private static void appendItem(UpdateScenario scenario, ScriptedLog log, long time) {
    log.clockOffsetMillis = time - scenario.queue.getMillis();
    var _ = log.appendItem(0);
  }

  private static void addOperators(UpdateScenario scenario, UpdateScenario.Builder builder) {
    EventTime<Item> eventTime =
        EventTime.withBoundedDisorder(Item::timestamp, Duration.ofSeconds(5))
            .withoutJumpConfirmation();
    var versions =
        builder.readLog(
            "versions",
            scenario.versions,
            builder.isEnabled("at-log-time") ? eventTime.withVersionsAtLogTime() : eventTime);
    builder.writeRows(
        builder
            .getReadings()
            .keyBy(Integer.class, _ -> 0)
            .<Item, Joined>joinTemporal(
                "join",
                versions.keyBy(Integer.class, _ -> 0),
                Joined.class,
                (item, version, output) ->
                    output.emit(new Joined(item.timestamp(), version == null ? -1 : version.id()))),
        "joined",
        Joined.class);
  }
}
