package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.KeyedStream;
import io.weir.api.Parameters;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.coordinator.state.RegionRecord;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Joins a running count whose keys have several partitions, through kills and rescalings. */
@Tag("simulation")
final class VersionOrderSimulationTest {
  private static final int DURATION_MILLIS = 12_000;

  record Item(long id) {
    long getKey() {
      return id % 7;
    }
  }

  record Count(long key, long value) {}

  @TempDir Path directory;

  @SeededTest(seedCount = 16)
  void joinsTheCountOfAllEarlierRecords(long seed) {
    var queue = new EventQueue(seed);
    var expected = new ExpectedOutput(queue, "sink");
    var cluster =
        new SimulatedCluster(
            queue,
            directory,
            (_, commits, _) -> createJob(queue, commits, expected, seed % 2 == 0));
    queue.runUntil(600, () -> false);
    var submission = cluster.callLeader(leader -> leader.submitJob(RescueScenario.createSpec(3)));
    assertThat(queue.runUntil(60_000, submission::isDone)).isTrue();
    while (queue.getMillis() < DURATION_MILLIS) {
      queue.runUntil(queue.random.nextInt(2000), () -> false);
      int parallelism = 1 + queue.random.nextInt(4);
      if (queue.random.nextBoolean()) {
        var _ =
            cluster.callLeader(
                leader -> leader.updateJob("job", spec -> spec.withParallelism(parallelism)));
      } else {
        cluster.restartNode(
            cluster.workerIds.get(queue.random.nextInt(cluster.workerIds.size())), 500);
      }
    }
    assertThat(
            queue.runUntil(
                120_000, () -> cluster.getLastRecord().state() == RegionRecord.State.FINISHED))
        .as(cluster::describeProgress)
        .isTrue();
    expected.checkCompleteness();
  }

  private static CheckedJob createJob(
      EventQueue queue, CommitHistory commits, ExpectedOutput expected, boolean broadcast) {
    SimulatedSource<Item> events = createSource(queue, commits);
    SimulatedSource<Item> lookups = createSource(queue, commits);
    List<SimulatedSource.Entry<Item>> eventEntries = events.listEntries();
    for (SimulatedSource.Entry<Item> lookup : lookups.listEntries()) {
      long count =
          eventEntries.stream()
              .filter(
                  event ->
                      event.logTime() <= lookup.logTime()
                          && event.value().getKey() == lookup.value().getKey())
              .count();
      String line = lookup.value().id() + "/" + count;
      expected.addLine(line, line, 0);
    }
    var sink = new SimulatedSink(queue, commits, expected, () -> {});
    return new CheckedJob() {
      @Override
      public void buildGraph(Graph graph, Parameters parameters) {
        KeyedStream<Long, Count> counts =
            graph
                .readFrom("events", events, EventTime.ofLogTime())
                .keyBy(Long.class, Item::getKey)
                .aggregate(
                    "count",
                    Aggregation.count(),
                    Count.class,
                    (key, count) -> new Count(key, count))
                .keyBy(Long.class, Count::key);
        KeyedStream<Long, Item> items =
            graph
                .readFrom("lookups", lookups, EventTime.ofLogTime())
                .keyBy(Long.class, Item::getKey);
        TemporalJoinFunction<Item, Count, String> function =
            (item, count, output) ->
                output.emit(item.id() + "/" + (count == null ? 0 : count.value()));
        DataStream<String> lines =
            broadcast
                ? items.joinBroadcast("join", counts, String.class, function)
                : items.joinTemporal("join", counts, String.class, function);
        lines.writeTo("sink", sink);
      }
    };
  }

  private static SimulatedSource<Item> createSource(EventQueue queue, CommitHistory commits) {
    var nextId = new AtomicLong();
    return new SimulatedSource<>(
        queue, commits, Item.class, 1500, DURATION_MILLIS, _ -> new Item(nextId.getAndIncrement()));
  }
}
