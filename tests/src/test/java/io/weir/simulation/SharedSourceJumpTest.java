package io.weir.simulation;

import static io.weir.simulation.UpdateScenario.REGION_PARAMETER;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import io.weir.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source that regions share decides a time jump as any other source does. */
final class SharedSourceJumpTest {
  private static final Map<String, String> REGIONS = Map.of(REGION_PARAMETER, "copy");

  @TempDir private Path directory;

  @Test
  void closesAWindowWithOneHeartbeat() {
    assertClosesWindow(Map.of());
  }

  @Test
  @ExpectedFailure("shared-source-single-heartbeat")
  void closesAWindowWithOneHeartbeatOfASharedSource() {
    assertClosesWindow(REGIONS);
  }

  @Test
  void refutesAnEarlyJump() {
    assertRefutesEarlyJump(Map.of());
  }

  @Test
  @ExpectedFailure("trusted-early-jump")
  void refutesAnEarlyJumpOfASharedSource() {
    assertRefutesEarlyJump(REGIONS);
  }

  private void assertClosesWindow(Map<String, String> parameters) {
    UpdateScenario scenario = startJob(parameters, 20);
    scenario.advanceClock(30_000);
    scenario.versions.heartbeatId = scenario.versions.appendItem(0).id();
    scenario.advanceClock(30_000);
    assertThat(scenario.readColumn("counts", "count")).containsExactly(20);
  }

  private void assertRefutesEarlyJump(Map<String, String> parameters) {
    UpdateScenario scenario = startJob(parameters, 2);
    scenario.versions.clockOffsetMillis = 240_000;
    scenario.appendVersion();
    scenario.versions.clockOffsetMillis = 0;
    scenario.appendVersion();
    scenario.advanceClock(5_000);
    assertThat(scenario.readColumn("copy", "id")).containsExactly(0, 1, 2, 3);
  }

  /** Starts a job on the log with one partition, and appends {@code itemCount} items. */
  private UpdateScenario startJob(Map<String, String> parameters, int itemCount) {
    var scenario =
        new UpdateScenario(
            1,
            directory,
            (self, builder) -> {
              SourceStream<Item> items =
                  builder.readLog(
                      "items",
                      self.versions,
                      EventTime.withinLogTime(Item::timestamp, Duration.ZERO, Duration.ZERO));
              items.getRejects().discard();
              builder.writeRows(items, "copy", Item.class);
              builder.writeRows(
                  items
                      .windowAll(Windows.tumbling(Duration.ofSeconds(30)))
                      .aggregate(Aggregation.count())
                      .<Counted>process(
                          "count",
                          Counted.class,
                          (_, count, context) -> context.emit(new Counted(0, count))),
                  "counts",
                  Counted.class);
            });
    scenario.versions.hasTimestamps = true;
    scenario.submitJob(parameters);
    for (int index = 0; index < itemCount; index++) {
      scenario.appendVersion();
    }
    return scenario;
  }
}
