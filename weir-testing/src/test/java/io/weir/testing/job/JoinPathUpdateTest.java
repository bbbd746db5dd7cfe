package io.weir.testing.job;

import static io.weir.testing.job.OperatorUpdateTest.keyByValue;
import static io.weir.testing.job.OperatorUpdateTest.readSources;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weir.api.DataStream;
import io.weir.api.Job;
import io.weir.api.Windows;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates that move a consumer from behind a temporal join to before it, or back. */
final class JoinPathUpdateTest {
  @ParameterizedTest
  @CsvSource({"false,false,false", "false,true,true", "false,true,false", "true,true,true"})
  void refusesToMoveAConsumerAcrossAJoin(boolean broadcast, boolean reduced, boolean joined) {
    try (var driver = new JobTestDriver(createJob(broadcast, reduced, joined), Map.of())) {
      driver.pipeInputAt("records", 0, 1000, "key");
      Job moved = createJob(broadcast, reduced, !joined);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(moved, Map.of()))
          .withMessageContaining((joined ? "miss" : "repeat") + " the records that wait in join");
      driver.updateJob(
          moved,
          OperatorUpdateTest.allowDroppedState(
              reduced ? "last:input,output:input" : "output:input"));
    }
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void refusesToMoveASinkAcrossABroadcastJoin(boolean joined) {
    refusesToMoveAConsumerAcrossAJoin(true, false, joined);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true"})
  void refusesToMoveOneBranchOfAUnion(boolean oldBroadcast, boolean newBroadcast) {
    try (var driver = new JobTestDriver(createUnionJob(oldBroadcast, "direct joined"), Map.of())) {
      Job moved = createUnionJob(newBroadcast, "direct direct");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(moved, Map.of()))
          .withMessageContaining("miss the records that wait in join");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "direct,direct joined,true",
    "direct joined joined,direct joined,true",
    "joined,direct joined,true",
    "direct direct joined,direct joined,true",
    "joined,joined,false",
    "direct,direct,false"
  })
  void acceptsAnUpdateThatMovesNoBranch(String oldBranches, String newBranches, boolean broadcast) {
    try (var driver = new JobTestDriver(createUnionJob(true, oldBranches), Map.of())) {
      driver.pipeInputAt("records", 0, 1000, "key");
      driver.updateJob(
          createUnionJob(broadcast, newBranches),
          OperatorUpdateTest.allowPartialResults("join:code"));
    }
  }

  @Test
  void refusesToMoveASinkInASavepointOfAnEarlierRelease() throws IOException {
    var store = new MemoryStore(() -> {});
    try (var driver = new JobTestDriver(createJob(true, false, true), Map.of())) {
      driver.pipeInputAt("records", 0, 1000, "key");
      driver.stopWithSavepoint(store);
    }
    StateUpdateTest.removeRetentionEntries(store);
    Job moved = createJob(true, false, false);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new JobTestDriver(moved, Map.of(), Map.of(), store).close())
        .withMessageContaining("--previous-jar");
    Job previous = createJob(true, false, true);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new JobTestDriver(moved, Map.of(), Map.of(), store, previous, Map.of()))
        .withMessageContaining("miss the records that wait in join");
    Job other = createJob(false, false, true);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new JobTestDriver(previous, Map.of(), Map.of(), store, other, Map.of()))
        .withMessageContaining("do not build the graph that wrote the state");
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void exchangesTheFiltersOfTwoBranchesOnlyWhileNoRecordWaits(boolean broadcast) {
    Job original = createSplitJob(broadcast, "a");
    Job exchanged = createSplitJob(broadcast, "b");
    try (var driver = new JobTestDriver(original, Map.of())) {
      driver.pipeInputAt("versions", 0, 0, "a");
      driver.pipeInputAt("records", 0, 1000, "a");
      driver.pipeInputAt("records", 0, 1000, "b");
      driver.advanceLogTime("records", 1000);
      driver.updateJob(original, Map.of());
      assertThatIllegalArgumentException()
          .isThrownBy(
              () -> driver.updateJob(exchanged, OperatorUpdateTest.allowPartialResults("join")))
          .withMessageContainingAll("through and around", "--allow-partial-results=join:code");

      driver.advanceLogTime("versions", 2000);
      driver.advanceLogTime("records", 2000);
      driver.updateJob(exchanged, Map.of());
      driver.finishInput();
      assertThat(driver.readOutput("output", String.class)).containsExactlyInAnyOrder("a", "b");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"window", "timer"})
  void refusesToExchangeTheFiltersAroundKeyedState(String kind) {
    Job original = createDelayingJob(kind, "a");
    try (var driver = new JobTestDriver(original, Map.of())) {
      driver.pipeInputAt("records", 0, 1000, "a");
      driver.pipeInputAt("records", 0, 1000, "b");
      driver.updateJob(original, Map.of("weir.max-waiting-bytes", "1000000"));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(createDelayingJob(kind, "b"), Map.of()))
          .withMessageContainingAll("through and around", "--allow-partial-results=delay:code");

      driver.updateJob(
          createDelayingJob(kind, "a"), OperatorUpdateTest.allowPartialResults("delay:code"));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(createDelayingJob(kind, "b"), Map.of()));
      driver.finishInput();
      assertThat(driver.readOutput("output", String.class)).containsExactlyInAnyOrder("a", "b");
    }
  }

  /** One value reaches the sink through a window or a timer, and the others directly. */
  private static Job createDelayingJob(String kind, String delayedValue) {
    var timerFunction =
        new ProcessFunction<String, String, String>() {
          @Override
          public void processRecord(String value, ProcessContext<String, String> context) {
            context.registerTimer(60_000);
          }

          @Override
          public void handleTimer(long timestamp, ProcessContext<String, String> context) {
            context.emit(context.getKey());
          }
        };
    return OperatorUpdateTest.createJob(
        graph -> {
          DataStream<String> records = readSources(graph, "records");
          DataStream<String> delayed =
              kind.equals("timer")
                  ? keyByValue(records).process("delay", String.class, timerFunction)
                  : keyByValue(records)
                      .window(Windows.tumbling(Duration.ofMinutes(1)))
                      .process(
                          "delay", String.class, (_, _, context) -> context.emit(context.getKey()));
          return delayed
              .filter(delayedValue::equals)
              .union(records.filter(value -> !delayedValue.equals(value)));
        });
  }

  private static Job createSplitJob(boolean broadcast, String joinedValue) {
    return createJob(
        broadcast,
        (records, results) ->
            results
                .filter(joinedValue::equals)
                .union(records.filter(value -> !joinedValue.equals(value))));
  }

  private static Job createUnionJob(boolean broadcast, String branches) {
    return createJob(
        broadcast,
        (records, results) ->
            Arrays.stream(branches.split(" "))
                .map(branch -> (branch.equals("joined") ? results : records).filter(_ -> true))
                .reduce((first, second) -> first.union(second))
                .orElseThrow());
  }

  private static Job createJob(boolean broadcast, boolean reduced, boolean joined) {
    return createJob(
        broadcast,
        (records, results) -> {
          DataStream<String> input = joined ? results : records;
          return reduced ? keyByValue(input).reduce("last", (_, next) -> next) : input;
        });
  }

  private static Job createJob(boolean broadcast, BinaryOperator<DataStream<String>> selectOutput) {
    TemporalJoinFunction<String, String, String> function =
        (value, _, output) -> output.emit(value);
    return OperatorUpdateTest.createJob(
        graph -> {
          DataStream<String> records = readSources(graph, "records");
          var versions = keyByValue(readSources(graph, "versions"));
          DataStream<String> results =
              broadcast
                  ? keyByValue(records).joinBroadcast("join", versions, String.class, function)
                  : keyByValue(records).joinTemporal("join", versions, String.class, function);
          results.writeTo("joined", new JobTestDriverTest.UnreachableSink());
          return selectOutput.apply(records, results);
        });
  }
}
