package io.weir.testing.job;

import static io.weir.testing.job.OperatorUpdateTest.createJob;
import static io.weir.testing.job.OperatorUpdateTest.keyByValue;
import static io.weir.testing.job.OperatorUpdateTest.readSources;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.function.TemporalJoinFunction;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Temporal joins whose versions are the updates of a running count over two partitions. */
final class AggregatedVersionsTest {
  private static final TemporalJoinFunction<String, Long, String> JOIN =
      (_, count, output) -> output.emit("count " + count);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinsTheCountOfAllEarlierRecords(boolean broadcast) {
    assertVersions(joinCounts(broadcast, counts -> counts), 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinsExactCountsOfAFunctionWithAnotherConsumer(boolean broadcast) {
    assertVersions(joinCounts(broadcast, AggregatedVersionsTest::addConsumer), 2);
  }

  /** The records of partition 1 exceed the sorter's memory. */
  @Test
  void joinsExactCountsAfterOnePartitionWasReadFarAhead() {
    Job job = joinCounts(false, counts -> counts);
    try (var driver = new JobTestDriver(job, Map.of(), Map.of("events", 2))) {
      for (int partition : new int[] {1, 0}) {
        for (long time = 1L + partition; time <= 30_000; time += 2) {
          driver.pipeInputAt("events", partition, time, "key");
        }
        driver.updateJob(job, Map.of());
      }
      List<Long> times = new Random(1).longs(100, 1, 30_000).sorted().boxed().toList();
      times.forEach(time -> driver.pipeInputAt("lookups", 0, time, "key"));
      driver.finishInput();
      assertThat(driver.readOutput("output", String.class))
          .isEqualTo(times.stream().map(time -> "count " + time).toList());
    }
  }

  @Test
  void countsHeldRecordsOnceAfterAnUpdateAddsAConsumer() {
    Job job = joinCounts(false, counts -> counts);
    try (var driver = new JobTestDriver(job, Map.of(), Map.of("events", 2))) {
      driver.pipeInputAt("events", 1, 1000, "key");
      driver.updateJob(joinCounts(false, AggregatedVersionsTest::addConsumer), Map.of());
      driver.pipeInputAt("events", 1, 3000, "key");
      driver.updateJob(job, Map.of("weir.allow-dropped-state", "latest"));
      driver.pipeInputAt("events", 0, 2000, "key");
      driver.pipeInputAt("lookups", 0, 3000, "key");
      driver.finishInput();
      assertThat(driver.readOutput("output", String.class)).containsExactly("count 3");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesUpdatesBehindAFurtherOperatorUnlessTheyAreReduced(boolean join) {
    UnaryOperator<DataStream<Long>> forward =
        counts -> {
          KeyedStream<Long, Long> shuffled = counts.keyBy(Long.class, count -> count);
          return join
              ? shuffled.<Long, Long>joinTemporal(
                  "forward", shuffled, Long.class, (count, _, output) -> output.emit(count))
              : shuffled.<Long>process(
                  "forward", Long.class, (count, context) -> context.emit(count));
        };
    assertThatIllegalArgumentException()
        .isThrownBy(() -> assertVersions(joinCounts(false, forward), 1))
        .withMessageContainingAll("through operator forward", "reduce(");
    assertVersions(
        joinCounts(
            false,
            counts ->
                forward
                    .apply(counts)
                    .keyBy(String.class, _ -> "key")
                    .reduce("last", (_, next) -> next)),
        2);
  }

  private static DataStream<Long> addConsumer(DataStream<Long> counts) {
    counts.keyBy(String.class, _ -> "key").reduce("latest", (_, next) -> next).discard();
    return counts;
  }

  private static void assertVersions(Job job, int expectedCountAt2500) {
    try (var driver = new JobTestDriver(job, Map.of(), Map.of("events", 2))) {
      int[][] partitionsAndTimes = {{1, 1000}, {1, 3000}, {0, 2000}, {0, 3000}, {0, 4000}};
      for (int[] event : partitionsAndTimes) {
        driver.pipeInputAt("events", event[0], event[1], "key");
        driver.updateJob(job, Map.of());
      }
      for (long time : new long[] {999, 1000, 2500, 3000, 4000}) {
        driver.pipeInputAt("lookups", 0, time, "key");
      }
      driver.finishInput();
      assertThat(driver.readOutput("output", String.class))
          .containsExactly(
              "count null", "count 1", "count " + expectedCountAt2500, "count 4", "count 5");
    }
  }

  private static Job joinCounts(boolean broadcast, UnaryOperator<DataStream<Long>> path) {
    return createJob(
        graph -> {
          KeyedStream<String, Long> counts =
              path.apply(
                      keyByValue(readSources(graph, "events"))
                          .aggregate("count", Aggregation.count(), Long.class, (_, count) -> count))
                  .keyBy(String.class, _ -> "key");
          KeyedStream<String, String> lookups = keyByValue(readSources(graph, "lookups"));
          return broadcast
              ? lookups.joinBroadcast("join", counts, String.class, JOIN)
              : lookups.joinTemporal("join", counts, String.class, JOIN);
        });
  }
}
