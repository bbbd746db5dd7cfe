package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weir.api.Job;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The driver plans a job with the properties of its own sinks. */
final class DriverSinkTest {
  private static final class UnkeyedSink extends JobTestDriverTest.UnreachableSink {
    private final int shardCount;

    UnkeyedSink(int shardCount) {
      this.shardCount = shardCount;
    }

    @Override
    public int getShardCount() {
      return shardCount;
    }

    @Override
    public boolean isKeyed() {
      return false;
    }
  }

  @Test
  void leavesAnUnkeyedSinkUnordered() {
    Sink<String> replacement = new OutputLog().createSink(new UnkeyedSink(1));
    assertThat(replacement.isKeyed()).isFalse();
  }

  @Test
  void refusesAnUpdateOfTheShardCount() {
    try (var driver = new JobTestDriver(createCopyJob(2), Map.of())) {
      driver.pipeInput("input", "a 1", "b 2");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(createCopyJob(3), Map.of()))
          .withMessageContaining("shardCount=3");
      assertThat(driver.readOutput("output", String.class)).containsExactly("a 1", "b 2");
    }
  }

  @Test
  void refusesASinkThatCannotEncodeItsType() {
    Sink<String> sink =
        new JobTestDriverTest.UnreachableSink() {
          @Override
          public SinkEncoder<String> createEncoder() {
            throw new IllegalArgumentException("injected unsupported type");
          }
        };
    Job job =
        (graph, _) ->
            graph
                .readFrom("input", new InputLog(1).createSource(String.class))
                .writeTo("output", sink);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new JobTestDriver(job, Map.of()).close())
        .withMessageContaining("injected unsupported type");
  }

  private static Job createCopyJob(int shardCount) {
    return (graph, _) ->
        graph
            .readFrom("input", new InputLog(1).createSource(String.class))
            .writeTo("output", new UnkeyedSink(shardCount));
  }
}
