package io.weir.simulation;

import static io.weir.protocol.job.RuntimeParameters.ALLOW_DROPPED_STATE;
import static io.weir.protocol.job.RuntimeParameters.ALLOW_PARTIAL_RESULTS;
import static io.weir.protocol.job.RuntimeParameters.ALLOW_UNEQUAL_OFFSETS;
import static io.weir.simulation.UpdateScenario.REGION_PARAMETER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.weir.api.AsyncOptions;
import io.weir.api.DataStream;
import io.weir.api.connector.StartPosition;
import io.weir.api.function.RecordContext;
import io.weir.protocol.job.Repair;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Operates a job whose service answers after 50 ms, or fails. */
@Tag("simulation")
final class AsyncMapSimulationTest {
  private static final int CALL_MILLIS = 50;
  private static final int CONCURRENCY = 20;

  /** The operator next to the calls. */
  private enum Neighbor {
    NONE,
    JOIN_BEFORE,
    JOIN_BEHIND,
    FUNCTION_BEFORE
  }

  @TempDir Path directory;
  private Neighbor neighbor = Neighbor.NONE;
  private UpdateScenario scenario;
  private boolean available = true;
  private final Set<Integer> failingIds = new HashSet<>();
  private final List<Integer> calledIds = new ArrayList<>();

  @SeededTest(seedCount = 3)
  void reachesNineTenthsOfItsConcurrency(long seed) {
    startJob(seed, Map.of("tasks", "1"));
    appendBacklog(8000);
    scenario.advanceClock(2000);
    int startCount = calledIds.size();
    scenario.advanceClock(10_000);

    assertThat(calledIds.size() - startCount)
        .isBetween(
            10_000 / CALL_MILLIS * CONCURRENCY * 9 / 10,
            10_000 / CALL_MILLIS * CONCURRENCY + CONCURRENCY);
  }

  /** A result waits in the sink for the earlier offsets in the other tasks' channels. */
  @SeededTest(seedCount = 3)
  void publishesResultsSoonAfterTheirCallsDuringABacklog(long seed) {
    startJob(seed, Map.of("tasks", "4"));
    appendBacklog(20_000);
    scenario.advanceClock(2000);
    int calledCount = calledIds.size();
    scenario.advanceClock(700);

    assertThat(calledCount).isGreaterThan(2000);
    assertThat(scenario.readRows("scored").size()).isGreaterThanOrEqualTo(calledCount);
  }

  @SeededTest(seedCount = 3)
  void pausesItsInputAndNamesTheCauseWhileTheServiceIsDown(long seed) {
    startJob(seed, Map.of("tasks", "1"));
    available = false;
    appendBacklog(20_000);
    scenario.advanceClock(10_000);

    assertThat(findStallCause()).contains("the call for partition=", "IOException: injected");
    assertThat(new HashSet<>(calledIds)).hasSize(CONCURRENCY);
    assertThat(scenario.acknowledgedOffset).isBetween(1L, 9000L);

    // The channels' records now join the pending inputs.
    assertThat(
            scenario.callLeader(leader -> leader.createSavepoint("job", new MemoryStore(() -> {}))))
        .isCompleted();
    assertThat(scenario.updateJob(Map.of("tasks", "4"))).isCompleted();
    available = true;
    scenario.waitUntil(() -> scenario.readRows("scored").size() >= 20_000);
    assertThat(scenario.readColumn("scored", "id").stream().filter(id -> id % 2 == 0))
        .hasSize(10_000)
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(findStallCause()).isNull();
  }

  @SeededTest(seedCount = 4)
  void reachesACutWithAnotherRegionWhileTheServiceIsDown(long seed) {
    neighbor = seed % 2 == 0 ? Neighbor.NONE : Neighbor.FUNCTION_BEFORE;
    startJob(seed, Map.of(REGION_PARAMETER, "plain"));
    available = false;
    appendBacklog(8000);
    for (int index = 0; index < 500; index++) {
      scenario.queue.scheduleAfterMillis(40 * index, () -> appendBacklog(2));
    }
    scenario.advanceClock(10_000);

    assertThat(scenario.updateJob(Map.of(REGION_PARAMETER, "plain", "service", "other")))
        .isCompleted();

    available = true;
    for (String sinkId : List.of("plain", "scored")) {
      scenario.waitUntil(() -> scenario.readRows(sinkId).size() >= 9000);
      assertThat(scenario.readColumn(sinkId, "id").stream().filter(id -> id % 2 == 0))
          .hasSize(4500)
          .isSorted()
          .doesNotHaveDuplicates();
    }
  }

  @SeededTest(seedCount = 3)
  void boundsTheResultsBehindACallThatKeepsFailing(long seed) {
    startJob(seed, Map.of("tasks", "1"));
    failingIds.add(scenario.appendReading(0).id() + 1);
    scenario.appendReading(0);
    appendBacklog(5000);
    scenario.advanceClock(20_000);

    assertThat(new HashSet<>(calledIds).size()).isBetween(CONCURRENCY, 1 + 16 * CONCURRENCY);
    assertThat(scenario.readColumn("scored", "id")).containsExactly(0);
    assertThat(findStallCause()).contains("partition=0 offset=1");
  }

  /** The region has a standby, and moves when its worker is drained. */
  @SeededTest(seedCount = 4)
  void makesNoCallInAStandbyOrAPreparedMove(long seed) {
    scenario = new UpdateScenario(seed, directory, (_, graph) -> declareOperators(graph));
    IntStream.range(0, 4).forEach(_ -> scenario.cluster.addWorker());
    scenario.advanceClock(1000);
    scenario.submitJob(Map.of(REGION_PARAMETER, "scored,first,second"));
    for (int index = 0; index < 40; index++) {
      scenario.appendReading(index % 2);
      if (index == 20) {
        String id =
            scenario
                .cluster
                .listRecords()
                .getLast()
                .deployment()
                .placement()
                .workers()
                .getFirst()
                .id();
        var _ =
            scenario.callLeader(
                leader -> CompletableFuture.completedFuture(leader.setDrained(Set.of(id), true)));
        scenario.advanceClock(15_000);
      }
    }

    scenario.checkReadings("scored");
    assertThat(scenario.cluster.listRecords().getLast().deployment().attempt()).isGreaterThan(1);
    assertThat(calledIds).hasSize(40);
  }

  @SeededTest(seedCount = 2)
  void refusesToMoveAConsumerAcrossTheCallsOrToDropThem(long seed) {
    startJob(seed, Map.of());
    available = false;
    scenario.appendReading(0);

    assertThat(scenario.updateJob(Map.of("moved", "true")).exceptionNow())
        .hasMessageContaining(
            "operator plain would repeat the records that wait in operator score");
    assertThat(scenario.updateJob(Map.of("id", "renamed")).exceptionNow())
        .hasMessageContaining("--allow-dropped-state=score");
    available = true;
    scenario.checkReadings("scored");
  }

  /** The repeated records follow the pending ones, and each of those is published before. */
  @SeededTest(seedCount = 4)
  void keepsItsPendingCallsThroughRepairs(long seed) {
    startJob(seed, Map.of("tasks", "3"));
    failingIds.add(2);
    List<Item> items = IntStream.range(0, 8).mapToObj(_ -> scenario.appendReading(0)).toList();
    for (Repair repair :
        List.of(
            new Repair(0, Repair.Action.RESET_TIME, "readings", 0, null, items.get(1).timestamp()),
            new Repair(0, Repair.Action.SET_POSITION, "readings", 0, 5L, null))) {
      scenario.callLeader(leader -> leader.repairJob("job", repair)).join();
      scenario.advanceClock(3000);
    }
    assertThat(scenario.readColumn("scored", "id")).containsExactly(0, 1);
    failingIds.clear();
    scenario.advanceClock(10_000);

    for (String sinkId : List.of("scored", "first", "second")) {
      assertThat(scenario.readColumn(sinkId, "id"))
          .containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 5, 6, 7);
    }
  }

  /** Offset 1 is published, and the other partition has a pending record at the skipped offset. */
  @SeededTest(seedCount = 12)
  void dropsOnlyThePendingInputThatARepairSkips(long seed) {
    startJob(
        seed, Map.of("tasks", Long.toString(1 + seed % 3), "copies", seed % 2 == 0 ? "" : "map"));
    Random random = scenario.queue.random;
    int skippedOffset = 2 + random.nextInt(4);
    failingIds.addAll(List.of(2 * skippedOffset, 2 * skippedOffset + 1));
    IntStream.range(0, 16).forEach(index -> scenario.appendReading(index % 2));
    scenario.advanceClock(5000);

    assertThat(scenario.callLeader(leader -> leader.repairJob("job", createSkip(1))).exceptionNow())
        .hasMessageContaining("already contains the record");
    CompletableFuture<?> repair =
        scenario.cluster.callLeader(leader -> leader.repairJob("job", createSkip(skippedOffset)));
    scenario.advanceClock(random.nextInt(1 << random.nextInt(10)));
    List<String> workerIds = scenario.cluster.workerIds;
    scenario.cluster.restartNode(workerIds.get(random.nextInt(workerIds.size())), 300);
    scenario.waitUntil(repair::isDone);
    assertThat(repair).isCompleted();
    failingIds.remove(2 * skippedOffset + 1);
    workerIds.forEach(id -> scenario.cluster.restartNode(id, 100));

    scenario.waitUntil(() -> scenario.readRows("first").size() >= 15);
    assertThat(scenario.readColumn("first", "id"))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 16).filter(id -> id != 2 * skippedOffset).boxed().toList());
    assertThat(scenario.readRows("plain")).hasSize(16);
  }

  /** Such an input can carry other records, or be a part of its record. */
  @SeededTest(seedCount = 15)
  void refusesToSkipAPendingInputThatNeedNotBeItsRecord(long seed) {
    int variant = (int) (seed % 5);
    neighbor =
        variant == 0 ? Neighbor.FUNCTION_BEFORE : variant == 1 ? Neighbor.JOIN_BEFORE : neighbor;
    String copies = List.of("", "", "flat-map", "union", "flat-map").get(variant);
    startJob(seed, Map.of("tasks", Long.toString(1 + seed % 3), "copies", copies));
    failingIds.add(4);
    appendBacklog(8);
    scenario.releaseAllReadings();
    scenario.advanceClock(5000);
    if (variant == 4) {
      scenario.updateJob(Map.of("copies", "map"));
    }

    checkRefusedSkip(2, copies.isEmpty() ? 8 : 16);
  }

  /** The log may have been replaced, so that the source reads another record at that offset. */
  @SeededTest(seedCount = 6)
  void refusesToSkipAPendingInputFromBeforeAMoveBack(long seed) {
    startJob(seed, Map.of("tasks", Long.toString(1 + seed % 3)));
    failingIds.add(4);
    appendBacklog(8);
    scenario.advanceClock(5000);
    var move = new Repair(0, Repair.Action.SET_POSITION, "readings", 0, 2L, null);
    assertThat(scenario.callLeader(leader -> leader.repairJob("job", move))).isCompleted();
    scenario.advanceClock(scenario.queue.random.nextInt(2000));

    checkRefusedSkip(2, 10);
  }

  @SeededTest(seedCount = 4)
  void repeatsItsPendingCallsAfterARewind(long seed) {
    startJob(seed, Map.of("tasks", "3"));
    failingIds.add(3);
    List<Item> items = IntStream.range(0, 8).mapToObj(_ -> scenario.appendReading(0)).toList();

    var position = StartPosition.atTime(Instant.ofEpochMilli(items.get(4).timestamp()));
    CompletableFuture<?> preview =
        scenario.callLeader(
            leader ->
                leader
                    .rewindJob("job", spec -> spec, position, true)
                    .thenApply(result -> String.valueOf(result.refusal())));
    assertThat(preview.join()).asString().contains("pending calls", "readings:in-flight");
    assertThat(rewindJob(items.get(4), Map.of()).exceptionNow())
        .hasMessageContaining("pending calls", "readings:in-flight");
    rewindJob(items.get(2 + (int) seed % 2), Map.of(ALLOW_PARTIAL_RESULTS, "readings:in-flight"))
        .join();
    failingIds.clear();
    scenario.advanceClock(10_000);

    assertThat(scenario.readColumn("scored", "id"))
        .isEqualTo(
            IntStream.concat(IntStream.range(0, 3), IntStream.range(2 + (int) seed % 2, 8))
                .boxed()
                .toList());
  }

  /** Adds stamps and a stateful consumer, rescales, and moves the calls between regions. */
  @SeededTest(seedCount = 24)
  void staysExactThroughUpdatesWhileCallsArePending(long seed) {
    checkRandomUpdates(seed, false);
  }

  /** Removing the stateful consumer drops the records that wait for their order before it. */
  @SeededTest(seedCount = 8)
  void keepsTheOrderWhenUpdatesChangeTheKeyAndRemoveStamps(long seed) {
    checkRandomUpdates(seed, true);
  }

  private void checkRandomUpdates(long seed, boolean changesKeyAndStamps) {
    boolean dropsRecords = false;
    neighbor = Neighbor.values()[(int) (seed % Neighbor.values().length)];
    startJob(seed, Map.of());
    Random random = scenario.queue.random;
    var parameters = new TreeMap<String, String>();
    int acceptedCount = 0;
    var history = new ArrayList<String>();
    for (int round = 0; round < 6; round++) {
      if (random.nextInt(3) == 0) {
        failingIds.clear();
      }
      IntStream.range(0, 3).forEach(_ -> failingIds.add(random.nextInt(30)));
      for (int count = random.nextInt(8); count > 0; count--) {
        scenario.appendReading(random.nextInt(2));
        if (random.nextInt(4) == 0) {
          scenario.appendVersion();
        }
      }
      var next = new TreeMap<>(parameters);
      next.put("tasks", Integer.toString(1 + random.nextInt(4)));
      next.put(
          REGION_PARAMETER, List.of("", "plain", "scored,first,second").get(random.nextInt(3)));
      next.put(ALLOW_UNEQUAL_OFFSETS, "true");
      if (random.nextInt(3) == 0) {
        boolean removesCount = changesKeyAndStamps && "true".equals(next.get("counted"));
        dropsRecords |= removesCount;
        next.put("counted", Boolean.toString(!removesCount));
        next.put(ALLOW_DROPPED_STATE, removesCount ? "second,count" : "second");
      }
      if (changesKeyAndStamps) {
        next.put("salt", Integer.toString(random.nextInt(3)));
      }
      CompletableFuture<?> update =
          scenario.cluster.callLeader(
              leader -> leader.updateJob("job", spec -> spec.withParameters(next)));
      scenario.advanceClock(random.nextInt(1 << random.nextInt(10)));
      if (random.nextInt(3) == 0) {
        List<String> ids = scenario.cluster.workerIds;
        scenario.cluster.restartNode(ids.get(random.nextInt(ids.size())), random.nextInt(500));
      }
      scenario.waitUntil(update::isDone);
      history.add(
          next
              + " failingIds="
              + failingIds
              + " "
              + (update.isCompletedExceptionally() ? update.exceptionNow() : ""));
      if (!update.isCompletedExceptionally()) {
        acceptedCount++;
        parameters.putAll(next);
        parameters.remove(ALLOW_DROPPED_STATE);
      }
    }
    failingIds.clear();
    scenario.releaseAllReadings();

    for (String sinkId : List.of("plain", "scored", "first", "second")) {
      Consumer<String> check =
          dropsRecords && sinkId.equals("second") ? scenario::checkOrder : scenario::checkReadings;
      assertThatCode(() -> check.accept(sinkId))
          .as(() -> scenario.readRows(sinkId) + "\n" + String.join("\n", history))
          .doesNotThrowAnyException();
    }
    assertThat(acceptedCount).isPositive();
  }

  private void startJob(long seed, Map<String, String> parameters) {
    scenario = new UpdateScenario(seed, directory, (_, graph) -> declareOperators(graph));
    scenario.submitJob(parameters);
  }

  private void declareOperators(UpdateScenario.Builder graph) {
    String id = graph.parameters.getString("id", "score");
    DataStream<Item> input =
        switch (neighbor) {
          case JOIN_BEFORE -> graph.joinReadings(false);
          case FUNCTION_BEFORE ->
              graph
                  .getReadings()
                  .keyBy(Integer.class, Item::partition)
                  .reduce("latest", (_, next) -> next);
          case NONE, JOIN_BEHIND ->
              copyItems(graph.getReadings(), graph.parameters.getString("copies", ""));
        };
    int salt = graph.parameters.getInt("salt", 0, 0);
    DataStream<Item> results =
        input
            .keyBy(Integer.class, item -> item.id() + salt)
            .mapAsync(
                id,
                Item.class,
                this::startCall,
                AsyncOptions.of(CONCURRENCY, Duration.ofSeconds(1)));
    DataStream<Item> scored =
        neighbor == Neighbor.JOIN_BEHIND ? graph.joinItems(results, false) : results;
    graph.graph.setParallelism(id, graph.parameters.getInt("tasks", 2, 1));
    graph.writeRows(graph.isEnabled("moved") ? scored : graph.getReadings(), "plain", Item.class);
    graph.writeRows(scored, "scored", Item.class);
    graph.writeRows(
        scored
            .keyBy(Integer.class, item -> item.id() % 3)
            .mapAsync(
                "again",
                Item.class,
                (item, _) -> CompletableFuture.completedFuture(item),
                AsyncOptions.of(1, Duration.ofSeconds(1))),
        "first",
        Item.class);
    graph.writeRows(
        graph.isEnabled("counted")
            ? graph.countItems(scored, "count")
            : scored.map(Counted.class, item -> new Counted(item.id(), 0)),
        "second",
        Counted.class);
  }

  private static DataStream<Item> copyItems(DataStream<Item> items, String operator) {
    return switch (operator) {
      case "map" -> items.map(Item.class, item -> item).filter(_ -> true);
      case "flat-map" ->
          items.flatMap(Item.class, (item, output) -> List.of(item, item).forEach(output::emit));
      case "union" -> items.union(items.map(Item.class, item -> item));
      default -> items;
    };
  }

  private void checkRefusedSkip(long offset, int expectedRowCount) {
    assertThat(scenario.callLeader(leader -> leader.repairJob("job", createSkip(offset))))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("the pending input of operator=score at offset=" + offset);
    failingIds.clear();
    scenario.waitUntil(() -> scenario.readRows("scored").size() >= expectedRowCount);
    assertThat(scenario.readRows("scored")).hasSize(expectedRowCount);
  }

  private CompletableFuture<Item> startCall(Item item, RecordContext context) {
    assertThat(context.getPartition()).isEqualTo(item.partition());
    calledIds.add(item.id());
    if (!available || failingIds.contains(item.id())) {
      return CompletableFuture.failedFuture(new IOException("injected"));
    }
    var result = new CompletableFuture<Item>();
    scenario.queue.scheduleAfterMillis(CALL_MILLIS, () -> result.complete(item));
    return result;
  }

  private CompletableFuture<?> rewindJob(Item firstItem, Map<String, String> parameters) {
    var position = StartPosition.atTime(Instant.ofEpochMilli(firstItem.timestamp()));
    return scenario.callLeader(
        leader ->
            leader.rewindJob("job", spec -> spec.withParameters(parameters), position, false));
  }

  private static Repair createSkip(long offset) {
    return new Repair(0, Repair.Action.SKIP_RECORD, "readings", 0, offset, null);
  }

  private void appendBacklog(int itemCount) {
    IntStream.range(0, itemCount).forEach(index -> scenario.readings.appendItem(index % 2));
  }

  private String findStallCause() {
    scenario.advanceClock(2000);
    var cause = new AtomicReference<String>();
    var _ =
        scenario.callLeader(
            leader -> {
              cause.set(leader.getJob("job").stallCause());
              return CompletableFuture.completedFuture(true);
            });
    return cause.get();
  }
}
