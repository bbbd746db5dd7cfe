package io.weir.testing.job;

import static io.weir.testing.job.OperatorUpdateTest.keyByValue;
import static io.weir.testing.job.OperatorUpdateTest.readSources;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weir.api.DataStream;
import io.weir.api.Job;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The driver refuses the same changes of a sink's key as a cluster. */
final class SinkHashUpdateTest {
  @Test
  void refusesAnotherHashBehindATemporalJoin() {
    try (var driver = new JobTestDriver(createJob(true, 4, "a"), Map.of())) {
      driver.pipeInputAt("records", 0, 1000, "key");
      driver.advanceLogTime("records", 1000);
      driver.updateJob(createJob(true, 4, "a"), Map.of());
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(createJob(true, 4, "b"), Map.of()))
          .withMessageContaining("the key of sink output changes");
      driver.advanceLogTime("versions", 2000);
      assertThat(driver.readOutput("output", String.class)).containsExactly("key");
    }
  }

  @ParameterizedTest
  @CsvSource({"true,1", "false,4"})
  void acceptsAnotherHashIfNoRecordCanOvertake(boolean joined, int shardCount) {
    try (var driver = new JobTestDriver(createJob(joined, shardCount, "a"), Map.of())) {
      driver.pipeInputAt("records", 0, 1000, "key");
      driver.advanceLogTime("records", 1000);
      driver.updateJob(createJob(joined, shardCount, "b"), Map.of());
      driver.advanceLogTime("versions", 2000);
      assertThat(driver.readOutput("output", String.class)).containsExactly("key");
    }
  }

  @ParameterizedTest
  @CsvSource({"'',a", "a,''", "a,a"})
  void restoresASavepointWithOrWithoutAHash(String oldHash, String newHash) throws IOException {
    var store = new MemoryStore(() -> {});
    try (var driver = new JobTestDriver(createJob(true, 4, oldHash), Map.of())) {
      driver.pipeInputAt("records", 0, 1000, "key");
      driver.advanceLogTime("records", 1000);
      driver.stopWithSavepoint(store);
    }
    try (var driver = new JobTestDriver(createJob(true, 4, newHash), Map.of(), Map.of(), store)) {
      driver.advanceLogTime("versions", 2000);
      assertThat(driver.readOutput("output", String.class)).containsExactly("key");
    }
  }

  private static Job createJob(boolean joined, int shardCount, String hash) {
    var sink =
        new JobTestDriverTest.UnreachableSink() {
          @Override
          public int getShardCount() {
            return shardCount;
          }

          @Override
          public String describeHash() {
            return hash;
          }
        };
    return (graph, _) -> {
      DataStream<String> records = readSources(graph, "records");
      var versions = keyByValue(readSources(graph, "versions"));
      if (joined) {
        records =
            keyByValue(records)
                .joinTemporal(
                    "join", versions, String.class, (value, _, output) -> output.emit(value));
      }
      records.writeTo("output", sink);
    };
  }
}
