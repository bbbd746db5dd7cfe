package io.weir.simulation;

import static io.weir.protocol.job.RuntimeParameters.ALLOW_DROPPED_STATE;
import static io.weir.protocol.job.RuntimeParameters.ALLOW_PARTIAL_RESULTS;
import static io.weir.protocol.job.RuntimeParameters.ALLOW_UNEQUAL_OFFSETS;
import static io.weir.simulation.UpdateScenario.REGION_NAME;
import static io.weir.simulation.UpdateScenario.REGION_PARAMETER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.weir.api.DataStream;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Repair;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/**
 * Requests random updates of the regions, the join, the stamps and the sinks' columns, with random
 * consents, while regions fail from their start and records wait. Each must be exact or refused,
 * and the job must always be able to continue.
 */
@Tag("simulation")
final class RandomUpdateTest {
  private static final List<String> SINK_IDS = List.of("plain", "joined", "first", "second");

  record Widened(int price, int id, long count) {}

  @SeededTest(seedCount = 30)
  void isExactOrRefused(long seed, @TempDir Path directory) {
    var scenario = new UpdateScenario(seed, directory, (_, graph) -> declareOperators(graph));
    Random random = scenario.queue.random;
    var history = new ArrayList<String>();
    scenario.failingRegionName = drawFailingRegion(random);
    scenario.submitJob(drawParameters(random, Map.of()));
    boolean droppedCounter = false;
    for (int round = 0; round < 6; round++) {
      appendInput(scenario);
      scenario.cluster.planning.delayMillis = random.nextInt(4) == 0 ? random.nextInt(5000) : 0;
      Map<String, String> parameters = drawParameters(random, getParameters(scenario));
      if (!"true".equals(parameters.get("counted")) && !hasOperator(scenario, "count2")) {
        parameters.compute(ALLOW_DROPPED_STATE, (_, ids) -> ids.replace("count2,", ""));
      }
      droppedCounter |=
          "true".equals(getParameters(scenario).get("counted"))
              && "false".equals(parameters.get("counted"))
              && !parameters.get(ALLOW_DROPPED_STATE).isEmpty();
      if (random.nextInt(5) == 0) {
        var _ = scenario.callLeader(leader -> leader.stopJob("job"));
      }
      if (random.nextInt(6) == 0) {
        var repair = new Repair(0, Repair.Action.ACCEPT_LOG, "readings", null, null, null);
        var _ = scenario.callLeader(leader -> leader.repairJob("job", repair));
      }
      CompletableFuture<?> update =
          scenario.cluster.callLeader(
              leader -> leader.updateJob("job", spec -> spec.withParameters(parameters)));
      scenario.advanceClock(random.nextInt(1 << random.nextInt(12)));
      scenario.failingRegionName = drawFailingRegion(random);
      if (random.nextInt(4) == 0) {
        List<String> ids = scenario.cluster.workerIds;
        scenario.cluster.restartNode(ids.get(random.nextInt(ids.size())), random.nextInt(500));
      }
      scenario.waitUntil(update::isDone);
      history.add(
          scenario.queue.getMillis()
              + " ms: "
              + parameters
              + " "
              + (update.isCompletedExceptionally() ? update.exceptionNow() : ""));
    }

    scenario.failingRegionName = "";
    scenario.advanceClock(2000);
    var last = new TreeMap<>(getParameters(scenario));
    last.put(ALLOW_UNEQUAL_OFFSETS, "true");
    assertThat(scenario.updateJob(last)).as(history::toString).isCompleted();
    scenario.advanceClock(2000);
    scenario.releaseAllReadings();
    for (String sinkId : droppedCounter ? SINK_IDS.subList(0, 3) : SINK_IDS) {
      assertThatCode(() -> scenario.checkReadings(sinkId))
          .as(
              () ->
                  sinkId
                      + "="
                      + scenario.readColumn(sinkId, "id")
                      + "\n"
                      + String.join("\n", history))
          .doesNotThrowAnyException();
    }
    // The state of a dropped counter includes the records that waited for it.
    scenario.advanceClock(2000);
    scenario.checkOrder("second");
    List<Integer> counts = scenario.readColumn("first", "count");
    assertThat(counts).isEqualTo(IntStream.rangeClosed(1, counts.size()).boxed().toList());
  }

  private static void declareOperators(UpdateScenario.Builder graph) {
    DataStream<Item> joined = graph.joinReadings(graph.isEnabled("broadcast"));
    graph.writeRows(graph.getReadings(), "plain", Item.class);
    graph.writeRows(joined, "joined", Item.class);
    DataStream<Counted> first = graph.countItems(joined, "count1");
    if (graph.isEnabled("widened")) {
      graph.writeRows(
          first.map(Widened.class, row -> new Widened(-1, row.id(), row.count())),
          "first",
          Widened.class);
    } else {
      graph.writeRows(first, "first", Counted.class);
    }
    DataStream<Counted> second =
        graph.isEnabled("counted")
            ? graph.countItems(joined, "count2")
            : joined.map(Counted.class, item -> new Counted(item.id(), 0));
    if (graph.isEnabled("widened")) {
      graph.writeRows(
          second.map(Widened.class, row -> new Widened(-1, row.id(), row.count())),
          "second",
          Widened.class);
    } else {
      graph.writeRows(second, "second", Counted.class);
    }
  }

  private static boolean hasOperator(UpdateScenario scenario, String id) {
    return scenario.cluster.listRecords().stream()
        .map(RegionRecord::deployment)
        .anyMatch(
            deployment ->
                deployment.plan().findVertex(id) >= 0
                    || (deployment.base() != null && deployment.base().plan().findVertex(id) >= 0));
  }

  private static Map<String, String> getParameters(UpdateScenario scenario) {
    return scenario.cluster.getLastRecord().deployment().job().parameters();
  }

  private static Map<String, String> drawParameters(Random random, Map<String, String> present) {
    var parameters = new TreeMap<>(present);
    for (String name : List.of("broadcast", "widened", "counted")) {
      if (random.nextInt(3) == 0) {
        parameters.put(name, String.valueOf(random.nextBoolean()));
      }
    }
    parameters.put(ALLOW_DROPPED_STATE, random.nextInt(3) > 0 ? "count2,second,second:input" : "");
    parameters.put(ALLOW_PARTIAL_RESULTS, random.nextInt(3) > 0 ? "join:order" : "");
    parameters.put(ALLOW_UNEQUAL_OFFSETS, String.valueOf(random.nextInt(3) > 0));
    if (present.isEmpty() || random.nextBoolean()) {
      parameters.put(
          REGION_PARAMETER,
          String.join(",", SINK_IDS.stream().filter(_ -> random.nextBoolean()).limit(3).toList()));
    }
    return parameters;
  }

  private static String drawFailingRegion(Random random) {
    return List.of("", "", "", "", "", REGION_NAME, REGION_NAME, "main").get(random.nextInt(8));
  }

  /** The partitions' clocks differ, so that records pass the join while earlier ones wait. */
  private static void appendInput(UpdateScenario scenario) {
    Random random = scenario.queue.random;
    for (int count = random.nextInt(8); count > 0; count--) {
      int partition = random.nextInt(3);
      if (partition == 2) {
        scenario.appendVersion();
      } else {
        scenario.readings.clockOffsetMillis = -3000L * partition;
        scenario.appendReading(partition);
      }
    }
  }
}
