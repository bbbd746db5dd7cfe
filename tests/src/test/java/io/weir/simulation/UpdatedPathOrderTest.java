package io.weir.simulation;

import static io.weir.protocol.job.RuntimeParameters.ALLOW_DROPPED_STATE;
import static io.weir.protocol.job.RuntimeParameters.ALLOW_PARTIAL_RESULTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.api.state.ValueSpec;
import io.weir.simulation.ScriptedLog.Item;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Checks a keyed sink's offset order across changes of the operators before it. */
@Tag("simulation")
final class UpdatedPathOrderTest {
  private static final List<String> OPTION_NAMES =
      List.of(
          "shuffle-before",
          "state-before",
          "join",
          "broadcast",
          "bypass",
          "shuffle-after",
          "state-after");
  private static final ValueSpec<Integer> LAST_ID = new ValueSpec<>("last-id", Integer.class);

  @TempDir Path directory;

  @SeededTest(seedCount = 4)
  void keepsTheReorderBufferBehindABroadcastJoinUntilItIsEmpty(long seed) {
    UpdateScenario scenario = startJobWithHeldRecords(seed, "join", "broadcast", "bypass");

    assertThat(scenario.updateJob(createParameters("join", "broadcast")).exceptionNow())
        .hasMessageContaining("would overtake those in join join");
    assertThat(scenario.updateJob(createParameters("join", "broadcast", "shuffle-after")))
        .isCompleted();
    scenario.releaseAllReadings();
    scenario.checkReadings("rows");
    scenario.appendReading(0);
    assertThat(scenario.updateJob(createParameters("join", "broadcast"))).isCompleted();

    scenario.releaseAllReadings();
    scenario.checkReadings("rows");
  }

  @SeededTest(seedCount = 2)
  void releasesTheBufferOfASinkThatNoLongerReadsTheJoin(long seed) {
    UpdateScenario scenario =
        startJobWithHeldRecords(seed, "join", "broadcast", "bypass", "joined-sink");

    assertThat(
            scenario.updateJob(
                createParameters("join", "broadcast", "bypass", "joined-sink", "only-bypass")))
        .isCompleted();

    scenario.waitUntil(() -> scenario.readRows("rows").size() >= 2);
    scenario.releaseAllReadings();
    scenario.waitUntil(() -> scenario.readRows("joined").size() >= 2);
    assertThat(scenario.readColumn("rows", "id")).containsExactly(1, 3);
    assertThat(scenario.readColumn("joined", "id")).containsExactly(0, 2);
  }

  @SeededTest(seedCount = 40)
  void keepsTheOffsetOrderAcrossUpdatesAndKills(long seed) {
    var scenario = new UpdateScenario(seed, directory, UpdatedPathOrderTest::declareOperators);
    var random = scenario.queue.random;
    Map<String, String> parameters = createParameters();
    // The names with a hyphen add keyed functions, and are enabled less often.
    OPTION_NAMES.forEach(
        name ->
            parameters.put(
                name, Boolean.toString(random.nextInt(name.contains("-") ? 4 : 2) == 0)));
    parameters.put("join", "true");
    var history = new ArrayList<>(List.of(parameters.toString()));
    scenario.submitJob(Map.copyOf(parameters));
    for (int round = 0; round < 3; round++) {
      appendReadings(scenario);
      for (String name : OPTION_NAMES) {
        if (random.nextInt(name.contains("-") ? 5 : 3) == 0) {
          parameters.put(name, Boolean.toString(parameters.get(name).equals("false")));
        }
      }
      if (parameters.get("join").equals("false")) {
        parameters.put("join-id", "join-" + round);
      }
      var update = scenario.updateJob(Map.copyOf(parameters));
      if (update.isCompletedExceptionally()) {
        // The simulated cluster can change its leader during a request.
        assertThat(update.exceptionNow())
            .hasMessageFindingMatch("would overtake|lead|outcome of the append");
      } else {
        history.add(parameters.toString());
      }
      if (random.nextInt(3) == 0) {
        scenario.advanceClock(random.nextInt(500));
        scenario.cluster.workerIds.forEach(id -> scenario.cluster.restartNode(id, 100));
      }
    }
    appendReadings(scenario);
    List<Integer> lastIds = List.of(scenario.appendReading(0).id(), scenario.appendReading(1).id());
    scenario.releaseAllReadings();
    scenario.waitUntil(() -> scenario.readColumn("rows", "id").containsAll(lastIds));
    scenario.advanceClock(2000);

    for (String partition : List.of("0", "1")) {
      assertThat(
              scenario.readRows("rows").stream()
                  .filter(row -> row.get("partition").equals(partition))
                  .map(row -> Integer.parseInt(row.get("id")))
                  .toList())
          .as("partition=%s after %s", partition, history)
          .isSorted()
          .doesNotHaveDuplicates();
    }
  }

  /** Readings 0 and 2 wait in the join, and readings 1 and 3 in the sink's reorder buffer. */
  private UpdateScenario startJobWithHeldRecords(long seed, String... optionNames) {
    var scenario = new UpdateScenario(seed, directory, UpdatedPathOrderTest::declareOperators);
    scenario.submitJob(createParameters(optionNames));
    for (int index = 0; index < 4; index++) {
      scenario.appendReading(0);
    }
    return scenario;
  }

  private static Map<String, String> createParameters(String... optionNames) {
    var ids =
        new ArrayList<>(
            List.of(
                "rows",
                "joined",
                "shuffle-before",
                "shuffle-after",
                "state-before",
                "state-after"));
    List.of("join", "join-0", "join-1", "join-2")
        .forEach(id -> ids.addAll(List.of(id, id + "-versions")));
    var parameters = new TreeMap<>(Map.of("join-id", "join"));
    parameters.put(
        ALLOW_DROPPED_STATE,
        ids.stream().map(id -> id + "," + id + ":input").collect(Collectors.joining(",")));
    parameters.put(
        ALLOW_PARTIAL_RESULTS,
        ids.stream().map(id -> id + ":code").collect(Collectors.joining(",")));
    List.of(optionNames).forEach(name -> parameters.put(name, "true"));
    return parameters;
  }

  private static void appendReadings(UpdateScenario scenario) {
    var random = scenario.queue.random;
    int maxBatchSize = random.nextBoolean() ? 5 : 300;
    for (int batch = 0; batch < 10; batch++) {
      scenario.advanceClock(random.nextInt(150));
      for (int count = random.nextInt(maxBatchSize); count > 0; count--) {
        scenario.readings.appendItem(random.nextInt(2));
      }
      if (random.nextInt(15) == 0) {
        scenario.versions.appendItem(0);
      }
    }
  }

  private static void declareOperators(UpdateScenario scenario, UpdateScenario.Builder graph) {
    DataStream<Item> items =
        graph.isEnabled("broadcast")
            ? graph.getReadings()
            : addFunctions(graph, graph.getReadings(), "before");
    if (graph.isEnabled("join")) {
      String joinId = graph.parameters.getString("join-id");
      boolean hasBypass = graph.isEnabled("bypass");
      var keyed =
          items.filter(item -> !hasBypass || item.id() % 2 == 0).keyBy(Integer.class, Item::id);
      var versions =
          graph.readLog(joinId + "-versions", scenario.versions).keyBy(Integer.class, Item::id);
      TemporalJoinFunction<Item, Item, Item> function = (item, _, output) -> output.emit(item);
      DataStream<Item> joined =
          graph.isEnabled("broadcast")
              ? keyed.joinBroadcast(joinId, versions, Item.class, function)
              : keyed.joinTemporal(joinId, versions, Item.class, function);
      if (graph.isEnabled("joined-sink")) {
        graph.writeRows(joined, "joined", Item.class);
      }
      if (hasBypass) {
        DataStream<Item> bypass = items.filter(item -> item.id() % 2 != 0);
        items = graph.isEnabled("only-bypass") ? bypass : joined.union(bypass);
      } else {
        items = joined;
      }
    }
    graph.writeRows(addFunctions(graph, items, "after"), "rows", Item.class);
  }

  private static DataStream<Item> addFunctions(
      UpdateScenario.Builder graph, DataStream<Item> input, String suffix) {
    DataStream<Item> items = input;
    if (graph.isEnabled("shuffle-" + suffix)) {
      items =
          items
              .keyBy(Integer.class, item -> item.id() / 3)
              .process("shuffle-" + suffix, Item.class, (item, context) -> context.emit(item));
    }
    if (graph.isEnabled("state-" + suffix)) {
      items =
          items
              .keyBy(Integer.class, item -> item.id() % 7)
              .<Item>process(
                  "state-" + suffix,
                  Item.class,
                  (item, context) -> {
                    context.getState(LAST_ID).set(item.id());
                    context.emit(item);
                  },
                  LAST_ID);
    }
    return items;
  }
}
