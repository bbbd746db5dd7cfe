package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkWriter;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSource;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Retention;
import io.weir.protocol.job.SinkEncoding;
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

/** Plans an update that changes how a sink hashes its keys. */
final class SinkKeyUpdateTest {
  record Item(long key) {}

  private record HashingSink(String describeHash) implements Sink<Item> {
    @Override
    public int getShardCount() {
      return 4;
    }

    @Override
    public int fetchPartitionCount() {
      return 1;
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

  @TempDir Path directory;

  @Test
  void recordsTheHashOfASinkThatHoldsNoRecords() throws IOException {
    JobPlan plan = planJob(false, "(b, a)", planJob(false, "(a, b)", null));

    assertThat(Retention.listValues(plan, "output", SinkEncoding.HASH)).containsExactly("(b, a)");
  }

  @Test
  void refusesAnotherHashBehindATemporalJoin() throws IOException {
    JobPlan previous = planJob(true, "(a, b)", planJob(true, "(a, b)", null));

    assertThatThrownBy(() -> planJob(true, "(b, a)", previous))
        .hasMessageContaining("the key of sink output changes");
  }

  private JobPlan planJob(boolean joining, String hash, @Nullable JobPlan previous)
      throws IOException {
    Path file = Files.writeString(directory.resolve("input.csv"), "key\n");
    var source = FileSource.followFiles(file, FileFormat.ofCsv(Item.class));
    Job job =
        (graph, _) -> {
          KeyedStream<Long, Item> items =
              graph
                  .readFrom("items", source, EventTime.withBoundedDisorder(_ -> 0, Duration.ZERO))
                  .keyBy(Long.class, Item::key);
          (joining
                  ? items.joinTemporal(
                      "join",
                      graph
                          .readFrom(
                              "versions",
                              source,
                              EventTime.withBoundedDisorder(_ -> 0, Duration.ZERO))
                          .keyBy(Long.class, Item::key),
                      Item.class,
                      (item, _, context) -> context.emit(item))
                  : items.reduce("latest", (_, next) -> next))
              .writeTo("output", new HashingSink(hash));
        };
    var spec = new JobSpec("job-1", 1, "job", "", Map.of(), List.of(), 2);
    return new Planner(new PhysicalGraph(job, Map.of()), spec, previous)
        .createPlan(2, (_, _) -> TransportScope.CLUSTER);
  }
}
