package io.weir.testing.job;

import static io.weir.testing.job.OperatorUpdateTest.keyByValue;
import static io.weir.testing.job.OperatorUpdateTest.readSources;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weir.api.DataStream;
import io.weir.api.Job;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.testing.ExpectedFailure;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
      driver.updateJob(moved, OperatorUpdateTest.ALLOW_DROP);
    }
  }

  @Test
  @ExpectedFailure("consumer-moves-across-join")
  void refusesToMoveASinkAcrossABroadcastJoin() {
    refusesToMoveAConsumerAcrossAJoin(true, false, true);
  }

  private static Job createJob(boolean broadcast, boolean reduced, boolean joined) {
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
          DataStream<String> input = joined ? results : records;
          return reduced ? keyByValue(input).reduce("last", (_, next) -> next) : input;
        });
  }
}
