package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.connector.StartPosition;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.SourceStart;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Rewinds a job whose channels and ordering buffers hold records, while a node restarts. */
@Tag("simulation")
final class RewindFaultTest {
  private static final int ITEM_COUNT = 300;
  private static final int START_ID = 40;

  @TempDir Path directory;
  private final List<Item> items = new ArrayList<>();
  private UpdateScenario scenario;

  /** With an odd seed, the job is failing, so its last checkpoint can have channel state. */
  @SeededTest(seedCount = 6)
  void repeatsEachPartitionOnceInOrderInAllRegionsOrInNone(long seed) {
    scenario = new UpdateScenario(seed, directory, (_, builder) -> buildGraph(builder, seed));
    scenario.cluster.expectedErrors.add("injected failure");
    scenario.submitJob(
        Map.of(UpdateScenario.REGION_PARAMETER, "copies", "fails", "" + (seed % 2 == 1)));
    appendItem();
    scenario.waitUntil(() -> items.size() > ITEM_COUNT / 2);

    do {
      requestRewind();
      scenario.advanceClock(scenario.queue.random.nextInt(400));
      List<String> nodeIds = List.copyOf(scenario.cluster.nodes.keySet());
      scenario.cluster.restartNode(nodeIds.get(scenario.queue.random.nextInt(nodeIds.size())), 500);
      scenario.advanceClock(30_000);
    } while (!isRewound());

    for (String sinkId : List.of("copies", "counts")) {
      scenario.waitUntil(() -> countLastItems(sinkId) == 2);
      scenario.advanceClock(2000);
      checkRepetition(sinkId, 0);
      checkRepetition(sinkId, 1);
    }
    List<Integer> counts = scenario.readColumn("counts", "count");
    assertThat(counts.subList(counts.lastIndexOf(1), counts.size()))
        .isEqualTo(IntStream.rangeClosed(1, ITEM_COUNT - START_ID).boxed().toList());
  }

  private void buildGraph(UpdateScenario.Builder builder, long seed) {
    boolean fails = builder.isEnabled("fails");
    DataStream<Item> joined =
        builder
            .joinReadings(seed % 3 == 0)
            .filter(
                item -> {
                  if (fails && item.id() == ITEM_COUNT / 3) {
                    throw new IllegalStateException("injected failure");
                  }
                  return true;
                });
    joined.writeTo("copies", createSink("copies", Item.class));
    builder.countItems(joined, "count").writeTo("counts", createSink("counts", Counted.class));
  }

  private <T extends Record> FileSink<T> createSink(String id, Class<T> type) {
    return FileSink.of(directory.resolve("output").resolve(id), FileFormat.ofCsv(type))
        .withShards(1, _ -> "key");
  }

  private void appendItem() {
    if (items.size() < ITEM_COUNT) {
      items.add(scenario.readings.appendItem(items.size() % 2));
    }
    if (scenario.queue.random.nextInt(5) == 0) {
      scenario.versions.appendItem(0);
    }
    scenario.queue.scheduleAfterMillis(items.size() < ITEM_COUNT ? 50 : 500, this::appendItem);
  }

  private void requestRewind() {
    var position = StartPosition.atTime(Instant.ofEpochMilli(items.get(START_ID).timestamp()));
    Map<String, String> parameters =
        Map.of(
            UpdateScenario.REGION_PARAMETER,
            "copies",
            RuntimeParameters.ALLOW_DROPPED_STATE,
            "count,join",
            RuntimeParameters.ALLOW_PARTIAL_RESULTS,
            "readings:in-flight");
    var _ =
        scenario.cluster.callLeader(
            leader ->
                leader.rewindJob("job", spec -> spec.withParameters(parameters), position, false));
  }

  private boolean isRewound() {
    List<Boolean> results =
        scenario.cluster.listRecords().stream()
            .map(record -> SourceStart.readFrom(record.deployment().plan(), "readings") != null)
            .toList();
    assertThat(results).hasSize(2).containsOnly(results.getFirst());
    return results.getFirst();
  }

  /** Counts the partitions whose output has ended with their last item. */
  private long countLastItems(String sinkId) {
    return IntStream.range(0, 2)
        .filter(
            partition ->
                readIds(sinkId, partition).reversed().stream()
                    .limit(1)
                    .anyMatch(id -> id >= items.get(ITEM_COUNT - 2).id()))
        .count();
  }

  private void checkRepetition(String sinkId, int partition) {
    List<Integer> all =
        IntStream.range(0, ITEM_COUNT).filter(id -> id % 2 == partition).boxed().toList();
    List<Integer> repeated = all.subList(START_ID / 2, all.size());
    List<Integer> actual = readIds(sinkId, partition);
    int prefixCount = actual.size() - repeated.size();
    assertThat(prefixCount).as(sinkId).isBetween(START_ID / 2, all.size());
    assertThat(actual.subList(0, prefixCount)).as(sinkId).isEqualTo(all.subList(0, prefixCount));
    assertThat(actual.subList(prefixCount, actual.size())).as(sinkId).isEqualTo(repeated);
  }

  private List<Integer> readIds(String sinkId, int partition) {
    return scenario.readColumn(sinkId, "id").stream().filter(id -> id % 2 == partition).toList();
  }
}
