package io.weir.simulation;

import static io.weir.simulation.UpdateScenario.REGION_NAME;
import static io.weir.simulation.UpdateScenario.REGION_PARAMETER;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import io.weir.store.MemoryStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A source that regions share decides a time jump as any other source does, equally in all copies.
 */
@Tag("simulation")
final class SharedSourceJumpTest {
  private static final Map<String, String> REGIONS = Map.of(REGION_PARAMETER, "copy");
  private static final EventTime<Item> EVENT_TIME =
      EventTime.withinLogTime(Item::timestamp, Duration.ZERO, Duration.ZERO);

  @TempDir private Path directory;

  @Test
  void closesAWindowWithHeartbeats() {
    assertClosesWindow(startJob(Map.of(), 20));
  }

  @Test
  void closesAWindowWithHeartbeatsOfASharedSource() {
    assertClosesWindow(startJob(REGIONS, 20));
  }

  @Test
  void refutesAnEarlyJump() {
    assertRefutesEarlyJump(Map.of());
  }

  @Test
  void refutesAnEarlyJumpOfASharedSource() {
    assertRefutesEarlyJump(REGIONS);
  }

  @Test
  void rejectsTheSameRecordInACopyThatReadsItTogetherWithTheHeartbeat() {
    UpdateScenario scenario = appendLateItemWhileRegionPauses();
    scenario.pausedRegionName = "";
    assertRejectedLateItem(scenario);
  }

  @Test
  void keepsTheDecisionInASavepointWithoutACut() {
    UpdateScenario scenario = appendLateItemWhileRegionPauses();
    var location = new MemoryStore(() -> {});
    JobSpec spec = scenario.cluster.getLastRecord().deployment().job();
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    assertThat(scenario.callLeader(leader -> leader.createSavepoint("job", location)))
        .isCompleted();
    assertThat(scenario.callLeader(leader -> leader.cancelJob("job", false))).isCompleted();
    scenario.pausedRegionName = "";
    var restored = new JobSpec("", 0, "job", "", REGIONS, List.of(), spec.parallelism());
    assertThat(scenario.callLeader(leader -> leader.restoreJob(restored, location, null)))
        .isCompleted();
    assertRejectedLateItem(scenario);
  }

  @Test
  void appliesAConfirmationInACopyThatReachesItAtACut() {
    UpdateScenario scenario = startJob(REGIONS, 20);
    scenario.versions.knowsEndOffsets = true;
    scenario.advanceClock(30_000);
    scenario.pausedRegionName = REGION_NAME;
    // The reports that start the cut do not show the heartbeat yet.
    appendHeartbeats(scenario);
    scenario.advanceClock(25);
    var update =
        scenario.cluster.callLeader(
            leader -> leader.updateJob("job", spec -> spec.withParameters(Map.of())));
    scenario.advanceClock(1_000);
    appendItem(scenario, -20_000);
    scenario.appendVersion();
    scenario.pausedRegionName = "";
    scenario.advanceClock(5_000);
    assertThat(update).isCompleted();
    assertRejectedLateItem(scenario);
  }

  @Test
  void keepsTheDecisionsOfALaggingCopyAfterARewind() {
    UpdateScenario scenario = startJob(REGIONS, 0);
    for (int index = 0; index < 500; index++) {
      appendItem(scenario, 0);
    }
    scenario.advanceClock(5_000);
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    scenario.versions.replaceLog();
    var repair = new Repair(0, Repair.Action.SET_POSITION, "items", 0, 0L, null);
    assertThat(scenario.callLeader(leader -> leader.repairJob("job", repair))).isCompleted();
    assertThat(scenario.updateJob(REGIONS)).isCompleted();
    scenario.pausedRegionName = REGION_NAME;
    appendHeartbeats(scenario);
    scenario.advanceClock(6_000);
    for (int index = 0; index < 70; index++) {
      appendHeartbeats(scenario);
      scenario.advanceClock(2_000);
      appendItem(scenario, -4_000);
      for (int offsetMillis = -40; offsetMillis < 0; offsetMillis++) {
        appendItem(scenario, offsetMillis - 1_900);
      }
      scenario.advanceClock(2_000);
    }
    scenario.pausedRegionName = "";
    scenario.advanceClock(100_000);
    assertThat(scenario.readRows("copy")).hasSize(500 + 70 * 40);
  }

  /** The second heartbeat confirms the first, and refutes the item. */
  @Test
  void rejectsARefutedRecordInACopyThatReadsItTogetherWithTheEnd() {
    UpdateScenario scenario = createJoinScenario();
    startJoin(scenario, REGIONS);
    scenario.pausedRegionName = REGION_NAME;
    scenario.advanceClock(60_000);
    scenario.readings.heartbeatIds.add(scenario.readings.appendItem(0).id());
    appendReading(scenario, 86_400_000);
    scenario.readings.heartbeatIds.add(scenario.readings.appendItem(0).id());
    scenario.advanceClock(5_000);
    assertJoinsFirstVersion(scenario, 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsARefutedRecordThatPrecedesTheJobSequence(boolean shared) {
    UpdateScenario scenario = createJoinScenario();
    setCoordinatorClocks(scenario, 30 * 86_400_000L);
    startJoin(scenario, shared ? REGIONS : Map.of());
    setCoordinatorClocks(scenario, 0);
    appendReading(scenario, 86_400_000);
    appendReading(scenario, -15_000);
    scenario.advanceClock(5_000);
    assertJoinsFirstVersion(scenario, 21);
  }

  @Test
  void confirmsNoFutureHeartbeatBeforeAFutureJobSequence() {
    UpdateScenario scenario = createJoinScenario();
    setCoordinatorClocks(scenario, 30 * 86_400_000L);
    startJoin(scenario, Map.of());
    setCoordinatorClocks(scenario, 0);
    scenario.readings.heartbeatIds.add(appendReading(scenario, 240_000).id());
    scenario.advanceClock(5_000);
    scenario.appendReading(0);
    assertJoinsFirstVersion(scenario, 21);
  }

  @Test
  void confirmsNoJumpWhileItsSuccessorIsUnreachable() {
    UpdateScenario scenario = startJob(Map.of(), 2);
    appendItem(scenario, 20_000);
    scenario.advanceClock(500);
    scenario.versions.reachable = false;
    scenario.appendVersion();
    scenario.advanceClock(30_000);
    scenario.versions.reachable = true;
    scenario.advanceClock(5_000);
    assertThat(scenario.readColumn("copy", "id")).containsExactly(0, 1, 2, 3);
  }

  @Test
  void refutesAJumpInThePastWhileItsProducerWrites() {
    UpdateScenario scenario = startJob(Map.of(), 0);
    scenario.advanceClock(100_000);
    for (int index = 0; index < 6; index++) {
      appendItem(scenario, index == 3 ? -10_000 : -90_000);
      scenario.advanceClock(700);
    }
    scenario.advanceClock(5_000);
    assertThat(scenario.readColumn("copy", "id")).containsExactly(0, 1, 2, 3, 4, 5);
  }

  @Test
  void acknowledgesNoHeldRecordOfASharedSource() {
    var scenario =
        new UpdateScenario(
            1,
            directory,
            (self, builder) -> {
              DataStream<Item> items = builder.readLog("items", self.readings, EVENT_TIME);
              builder.writeRows(builder.joinItems(items, false), "main", Item.class);
              builder.writeRows(items, "copy", Item.class);
            });
    scenario.readings.hasTimestamps = true;
    scenario.submitJob(REGIONS);
    for (int index = 0; index < 3; index++) {
      appendReading(scenario, 0);
    }
    appendReading(scenario, 60_000);
    scenario.advanceClock(40_000);
    assertThat(scenario.acknowledgedOffset).isEqualTo(3);
    for (int index = 0; index < 3; index++) {
      appendReading(scenario, 60_000);
    }
    scenario.advanceClock(30_000);
    assertThat(scenario.acknowledgedOffset).isEqualTo(7);
  }

  /** The sink behind the join moves between the regions, so both must hold the same records. */
  @SeededTest(seedCount = 6)
  void acceptsTheSameRecordsInAllCopies(long seed) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (self, builder) -> {
              SourceStream<Item> items = builder.readLog("items", self.readings, EVENT_TIME);
              builder.writeRows(
                  items.getRejects().map(Counted.class, _ -> new Counted(0, 0)),
                  "rejects",
                  Counted.class);
              DataStream<Item> joined = builder.joinItems(items, false);
              for (String sinkId : List.of("main", "copy", "moved")) {
                builder.writeRows(joined, sinkId, Item.class);
              }
            });
    ScriptedLog log = scenario.readings;
    log.hasTimestamps = true;
    scenario.submitJob(REGIONS);
    var random = new Random(seed);
    int itemCount = 0;
    for (int step = 1; step <= 40; step++) {
      log.clockOffsetMillis =
          new int[] {0, 0, 0, 0, -3_000, 2_000, 100_000, 305_000}[random.nextInt(8)];
      int id = log.appendItem(random.nextInt(2)).id();
      if (random.nextInt(3) == 0) {
        log.heartbeatIds.add(id);
      } else {
        itemCount++;
      }
      scenario.versions.appendItem(0);
      scenario.pausedRegionName = List.of("", "main", REGION_NAME).get(random.nextInt(3));
      if (step % 10 == 0) {
        scenario.pausedRegionName = "";
        assertThat(
                scenario.updateJob(
                    step % 20 == 0 ? REGIONS : Map.of(REGION_PARAMETER, "copy,moved")))
            .isCompleted();
      } else if (step % 10 == 5) {
        scenario.cluster.store.startErrors(2_000, 2);
        scenario.cluster.restartNode(scenario.cluster.workerIds.getFirst(), 100);
        scenario.advanceClock(10_000);
      }
      scenario.advanceClock(random.nextInt(random.nextBoolean() ? 300 : 8_000));
    }
    scenario.versions.clockOffsetMillis = 1_000_000;
    scenario.appendVersion();
    scenario.inputEnded = true;
    scenario.advanceClock(20_000);
    List<Integer> ids = scenario.readColumn("main", "id");
    assertThat(ids).hasSize(itemCount - scenario.readRows("rejects").size());
    assertThat(scenario.readColumn("copy", "id")).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(scenario.readColumn("moved", "id")).containsExactlyInAnyOrderElementsOf(ids);
  }

  @SeededTest(seedCount = 8)
  void joinsTheSameVersionsInAllCopiesOfABoundedSource(long seed) {
    UpdateScenario scenario = createJoinScenario();
    var random = new SplittableRandom(seed);
    scenario.readings.knowsEndOffsets = random.nextBoolean();
    startJoin(scenario, REGIONS);
    int[] clockOffsets = {0, 0, -3_000, 2_000, 20_000, 305_000, 86_400_000};
    for (int step = random.nextInt(3, 16); step > 0; step--) {
      Item item = appendReading(scenario, clockOffsets[random.nextInt(clockOffsets.length)]);
      if (random.nextInt(3) == 0) {
        scenario.readings.heartbeatIds.add(item.id());
      }
      scenario.versions.appendItem(0);
      scenario.pausedRegionName = List.of("", "main", REGION_NAME).get(random.nextInt(3));
      scenario.advanceClock(random.nextInt(random.nextBoolean() ? 30 : 8_000));
      if (random.nextInt(8) == 0) {
        scenario.pausedRegionName = "";
        assertThat(
                scenario.updateJob(
                    Map.of(REGION_PARAMETER, "copy", "step", Integer.toString(step))))
            .isCompleted();
      }
    }
    scenario.inputEnded = true;
    scenario.advanceClock(random.nextInt(3_000));
    scenario.pausedRegionName = "";
    scenario.waitUntil(() -> !scenario.cluster.getLastRecord().isActive());
    assertThat(scenario.readRows("copy"))
        .hasSizeGreaterThanOrEqualTo(20)
        .containsExactlyInAnyOrderElementsOf(scenario.readRows("main"));
  }

  /** The main region closes a window with a heartbeat, which the other has not read. */
  private UpdateScenario appendLateItemWhileRegionPauses() {
    UpdateScenario scenario = startJob(REGIONS, 20);
    scenario.pausedRegionName = REGION_NAME;
    assertClosesWindow(scenario);
    appendItem(scenario, -60_000);
    scenario.appendVersion();
    return scenario;
  }

  private static void appendHeartbeats(UpdateScenario scenario) {
    for (int index = 0; index < 4; index++) {
      scenario.versions.clockOffsetMillis = index == 0 ? -5_000 : 0;
      scenario.versions.heartbeatIds.add(scenario.versions.appendItem(0).id());
    }
  }

  private static void assertRejectedLateItem(UpdateScenario scenario) {
    scenario.advanceClock(10_000);
    assertThat(scenario.readColumn("copy", "id")).endsWith(19, 25);
  }

  private static void assertClosesWindow(UpdateScenario scenario) {
    scenario.advanceClock(30_000);
    appendHeartbeats(scenario);
    scenario.advanceClock(30_000);
    assertThat(scenario.readColumn("counts", "count")).containsExactly(20);
  }

  private void assertRefutesEarlyJump(Map<String, String> parameters) {
    UpdateScenario scenario = startJob(parameters, 2);
    appendItem(scenario, 240_000);
    scenario.advanceClock(500);
    scenario.appendVersion();
    scenario.advanceClock(5_000);
    assertThat(scenario.readColumn("copy", "id")).containsExactly(0, 1, 2, 3);
  }

  private static void setCoordinatorClocks(UpdateScenario scenario, long offsetMillis) {
    SimulatedCluster.COORDINATOR_IDS.forEach(
        id -> scenario.cluster.nodes.get(id).clockOffsetMillis = offsetMillis);
    scenario.advanceClock(15_000);
  }

  private static Item appendReading(UpdateScenario scenario, long clockOffsetMillis) {
    scenario.readings.clockOffsetMillis = clockOffsetMillis;
    Item item = scenario.readings.appendItem(0);
    scenario.readings.clockOffsetMillis = 0;
    return item;
  }

  /** Both sinks get each reading with the id of its version as the count. */
  private UpdateScenario createJoinScenario() {
    return new UpdateScenario(
        1,
        directory,
        (self, builder) -> {
          SourceStream<Item> items = builder.readLog("items", self.readings, EVENT_TIME);
          items.getRejects().discard();
          DataStream<Counted> joined =
              items
                  .keyBy(Integer.class, _ -> 0)
                  .<Item, Counted>joinTemporal(
                      "join",
                      builder.readLog("versions", self.versions).keyBy(Integer.class, _ -> 0),
                      Counted.class,
                      (item, version, output) -> output.emit(new Counted(item.id(), version.id())));
          builder.writeRows(joined, "main", Counted.class);
          builder.writeRows(joined, "copy", Counted.class);
        });
  }

  private static void startJoin(UpdateScenario scenario, Map<String, String> parameters) {
    scenario.readings.hasTimestamps = true;
    scenario.submitJob(parameters);
    scenario.appendVersion();
    for (int index = 0; index < 20; index++) {
      scenario.appendReading(0);
    }
  }

  /** Ends the input after a second version, which is later than all correct readings. */
  private static void assertJoinsFirstVersion(UpdateScenario scenario, int readingCount) {
    scenario.appendVersion();
    scenario.inputEnded = true;
    scenario.pausedRegionName = "";
    scenario.advanceClock(10_000);
    for (String sinkId : List.of("main", "copy")) {
      assertThat(scenario.readColumn(sinkId, "count"))
          .as(sinkId)
          .hasSize(readingCount)
          .containsOnly(0);
    }
  }

  private static void appendItem(UpdateScenario scenario, long clockOffsetMillis) {
    scenario.versions.clockOffsetMillis = clockOffsetMillis;
    scenario.versions.appendItem(0);
    scenario.versions.clockOffsetMillis = 0;
  }

  /** Starts a job on the log with one partition, and appends {@code itemCount} items. */
  private UpdateScenario startJob(Map<String, String> parameters, int itemCount) {
    var scenario =
        new UpdateScenario(
            1,
            directory,
            (self, builder) -> {
              SourceStream<Item> items = builder.readLog("items", self.versions, EVENT_TIME);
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
