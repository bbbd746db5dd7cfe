package io.weir.runtime.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.Windows;
import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.OffsetRange;
import io.weir.api.connector.Sink;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.StartPosition;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.SourceStart;
import io.weir.protocol.net.TransportScope;
import io.weir.runtime.TestTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The skipped values are too many to read. Their log time is 7,000, and the declared skew 100. */
final class DeclaredSkewTest {
  private record LongLog(long recentTime) implements Source<Long> {
    @Override
    public Class<Long> getRecordType() {
      return Long.class;
    }

    @Override
    public int fetchPartitionCount() {
      return 1;
    }

    @Override
    public StartPosition getStartPosition() {
      return StartPosition.latest();
    }

    @Override
    public List<OffsetRange> fetchStartRanges(StartPosition position) {
      return List.of(new OffsetRange(1000, 1000));
    }

    @Override
    public long fetchMaxSkippedTime(
        List<Long> offsets, ToLongFunction<? super Long> timeFunction, long latenessMillis) {
      return timeFunction == null ? 7000 : Long.MAX_VALUE;
    }

    @Override
    public long fetchMaxRecentTime(List<Long> offsets, ToLongFunction<? super Long> timeFunction) {
      return recentTime;
    }

    @Override
    public SourceReader<Long> createReader(ConnectorContext context, Runnable wakeUp) {
      throw new UnsupportedOperationException();
    }
  }

  @ParameterizedTest
  @CsvSource({"7050, 7100", "9000, 9000"})
  @SuppressWarnings("unchecked")
  void takesTheLaterOfTheDeclaredAndTheRecentTime(long recentTime, long expectedTime)
      throws IOException {
    Sink<Long> sink =
        TestTasks.createStub(
            Sink.class,
            Map.of(
                "getShardCount",
                1,
                "fetchPartitionCount",
                1,
                "createChunkBuilder",
                ChunkBuilder.createConcatenating(new byte[0])));
    Job job =
        (graph, _) ->
            graph
                .readFrom(
                    "input",
                    new LongLog(recentTime),
                    EventTime.withBoundedDisorder(Long::longValue, Duration.ZERO))
                .windowAll(Windows.tumbling(Duration.ofSeconds(1)))
                .<Long>process(
                    "window", Long.class, (_, times, context) -> times.forEach(context::emit))
                .writeTo("output", sink);
    Map<String, String> parameters = Map.of("weir.max-skew-ms", "input:100");
    var spec = new JobSpec("id", 1, "job", "", parameters, List.of(), 1);

    JobPlan plan =
        new Planner(new PhysicalGraph(job, parameters), spec, null)
            .createPlan(1, (_, _) -> TransportScope.CLUSTER);

    assertThat(SourceStart.readFrom(plan, "input").maxSkippedTime()).isEqualTo(expectedTime);
  }
}
