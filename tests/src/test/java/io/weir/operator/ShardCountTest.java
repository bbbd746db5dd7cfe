package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.Windows;
import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkWriter;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.file.FileSource;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RegionRole;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.net.TransportScope;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.Planner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shard count of a sink that lets the planner choose it. */
final class ShardCountTest {
  record Item(long key) {}

  private record AdjustableSink(int shardCount, int partitionCount) implements Sink<Item> {
    AdjustableSink(int shardCount) {
      this(shardCount, 1);
    }

    @Override
    public int getShardCount() {
      return shardCount;
    }

    @Override
    public Sink<Item> withDefaultShardCount(int count) {
      return new AdjustableSink(count, partitionCount);
    }

    @Override
    public int fetchPartitionCount() {
      return partitionCount;
    }

    @Override
    public SinkEncoder<Item> createEncoder() {
      return (_, _) -> {
        throw new UnsupportedOperationException();
      };
    }

    @Override
    public ChunkBuilder createChunkBuilder(int partitionCount) {
      return ChunkBuilder.createConcatenating(new byte[0]);
    }

    @Override
    public SinkWriter claimShard(ConnectorContext context, int shard, ShardClaim claim) {
      throw new UnsupportedOperationException();
    }
  }

  private static final FileFormat<Item> FORMAT = FileFormat.ofCsv(Item.class);

  @TempDir Path directory;
  private Map<String, String> parameters = Map.of();

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 4", "3, 8", "1023, 8", "1024, 16", "2800, 32", "16000, 64"})
  void growsWithTheProducerCount(int parallelism, int expected) throws IOException {
    assertThat(getShardCount(planJob(new AdjustableSink(8), parallelism, null)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1, 64", "4, 2800", "2800, 1"})
  void staysAfterARescaling(int previousParallelism, int parallelism) throws IOException {
    JobPlan previous = planJob(new AdjustableSink(8), previousParallelism, null);
    assertThat(getShardCount(planJob(new AdjustableSink(8), parallelism, previous)))
        .isEqualTo(getShardCount(previous));
  }

  @ParameterizedTest
  @CsvSource({
    "4, 64, 8",
    "16, 64, 16",
    "40, 64, 32",
    "2800, 64, 32",
    "40, 8, 8",
    "40, 12, 8",
    "40, 48, 16",
    "40, 1, 8"
  })
  void givesWindowsUpToOneShardPerPartition(int parallelism, int partitionCount, int expected)
      throws IOException {
    Job job =
        (graph, _) ->
            graph
                .readFrom(
                    "input",
                    FileSource.readOnce(directory, FORMAT),
                    EventTime.withBoundedDisorder(_ -> 0, Duration.ZERO))
                .keyBy(Long.class, Item::key)
                .window(Windows.tumbling(Duration.ofMinutes(1)))
                .aggregate(Aggregation.sum(Item::key))
                .<Item>process("sum", Item.class, (_, sum, context) -> context.emit(new Item(sum)))
                .writeTo("output", new AdjustableSink(8, partitionCount));
    assertThat(getShardCount(createPlan(job, parallelism, null))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "6, 2", "8, 4", "128, 8"})
  void givesADeclaredRegionHalfOfItsParallelism(int maxParallelism, int expected)
      throws IOException {
    Job job =
        (graph, _) -> {
          var items = graph.readFrom("input", FileSource.readOnce(directory, FORMAT));
          items.writeTo("urgent", new AdjustableSink(8, 64));
          items.writeTo("other", FileSink.of(directory.resolve("output"), FORMAT));
          graph.addRegion("urgent", "urgent").setMaxParallelism(maxParallelism);
        };
    Files.writeString(directory.resolve("input.csv"), "key\n");
    var spec =
        new JobSpec("job-1", 1, "job", "", Map.of(), List.of(), 16)
            .withRegion("job-1.urgent.0", new RegionRole("urgent", List.of("input")));
    JobPlan plan =
        new Planner(new PhysicalGraph(job, Map.of(), "urgent"), spec, null)
            .createPlan(16, (_, _) -> TransportScope.CLUSTER);
    assertThat(getShardCount(plan)).isEqualTo(expected);
  }

  @Test
  void leavesRoomForAParallelismThatFollowsTheWorkers() throws IOException {
    parameters = Map.of(RuntimeParameters.AUTO_PARALLELISM, "true");
    assertThat(getShardCount(planJob(new AdjustableSink(8), 1, null))).isEqualTo(8);
  }

  @Test
  void keepsAFixedCount() throws IOException {
    Sink<Item> sink = FileSink.of(directory.resolve("output"), FORMAT);
    assertThat(getShardCount(planJob(sink, 2800, null))).isEqualTo(sink.getShardCount());
  }

  private static int getShardCount(JobPlan plan) {
    return plan.vertices().getLast().parallelism();
  }

  private JobPlan planJob(Sink<Item> sink, int parallelism, @Nullable JobPlan previous)
      throws IOException {
    Job job =
        (graph, _) ->
            graph
                .readFrom(
                    "input",
                    FileSource.readOnce(directory, FORMAT),
                    EventTime.withBoundedDisorder(_ -> 0, Duration.ZERO))
                .keyBy(Long.class, Item::key)
                .<Item>process("shuffle", Item.class, (item, context) -> context.emit(item))
                .writeTo("output", sink);
    return createPlan(job, parallelism, previous);
  }

  private JobPlan createPlan(Job job, int parallelism, @Nullable JobPlan previous)
      throws IOException {
    Files.writeString(directory.resolve("input.csv"), "key\n");
    var spec = new JobSpec("job-1", 1, "job", "", parameters, List.of(), parallelism);
    return new Planner(new PhysicalGraph(job, Map.of()), spec, previous)
        .createPlan(parallelism, (_, _) -> TransportScope.CLUSTER);
  }
}
