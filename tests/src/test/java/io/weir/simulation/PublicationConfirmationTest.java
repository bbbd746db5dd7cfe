package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ClaimableSink;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkWriter;
import io.weir.coordinator.state.JobRecord;
import io.weir.protocol.job.JobSpec;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.io.TempDir;

/** A job neither finishes nor stops with output that its destination has not made visible. */
final class PublicationConfirmationTest {
  /** Makes a shard's publications visible only at a confirmation, as after a skipped marker. */
  private static final class DeferringSink implements ClaimableSink<String> {
    final Set<Integer> unconfirmedShards = new HashSet<>();
    int publicationCount;
    boolean confirmationFails;
    private final SimulatedSink delegate;

    DeferringSink(SimulatedSink delegate) {
      this.delegate = delegate;
    }

    @Override
    public int getShardCount() {
      return delegate.getShardCount();
    }

    @Override
    public SinkEncoder<String> createEncoder() {
      return delegate.createEncoder();
    }

    @Override
    public int fetchPartitionCount() {
      return 1;
    }

    @Override
    public ChunkBuilder createChunkBuilder(int partitionCount) {
      return delegate.createChunkBuilder(partitionCount);
    }

    @Override
    public SinkWriter claimShard(ConnectorContext context, int shard, ShardClaim claim)
        throws IOException {
      SinkWriter writer = delegate.claimShard(context, shard, claim);
      return new SinkWriter() {
        @Override
        public long getPublishedSequence() {
          return writer.getPublishedSequence();
        }

        @Override
        public void publishChunks(List<byte[]> chunks, long lastSequence) throws IOException {
          writer.publishChunks(chunks, lastSequence);
          publicationCount++;
          unconfirmedShards.add(shard);
        }

        @Override
        public void confirmPublication() throws IOException {
          if (confirmationFails) {
            throw new IOException("a partition has no leader");
          }
          unconfirmedShards.remove(shard);
        }

        @Override
        public void close() {
          writer.close();
        }
      };
    }
  }

  private static final class CopyJob extends CheckedJob {
    final DeferringSink sink;
    private final SimulatedSource<String> source;

    CopyJob(EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector faults) {
      var nextId = new AtomicLong();
      source =
          new SimulatedSource<>(
              queue, commits, String.class, 500, 3000, _ -> "key/" + nextId.getAndIncrement());
      var expected = new ExpectedOutput(queue, "sink");
      source
          .listEntries()
          .forEach(
              entry -> expected.addLine(entry.value(), entry.partition() + "/key", entry.offset()));
      sink = new DeferringSink(new SimulatedSink(queue, commits, expected, faults));
    }

    @Override
    public void buildGraph(Graph graph, Parameters parameters) {
      graph.readFrom("source0", source).writeTo("sink", sink);
    }
  }

  @TempDir Path directory;
  private EventQueue queue;
  private SimulatedCluster cluster;
  private DeferringSink sink;

  @SeededTest(seedCount = 4)
  void confirmsTheOutputBeforeTheJobFinishes(long seed) {
    startJob(seed);

    assertConfirmedIn(JobRecord.State.FINISHED);
  }

  @SeededTest(seedCount = 4)
  void confirmsTheOutputBeforeTheJobStops(long seed) {
    startJob(seed);
    var _ = cluster.callLeader(leader -> leader.stopJob("job"));

    assertConfirmedIn(JobRecord.State.STOPPED);
  }

  @SeededTest(seedCount = 4)
  void confirmsTheOutputBeforeTheJobIsCancelled(long seed) {
    startJob(seed);
    var _ = cluster.callLeader(leader -> leader.cancelJob("job", false));

    assertConfirmedIn(JobRecord.State.CANCELLED);
  }

  @SeededTest(seedCount = 4)
  void refusesToCancelUntilAnEarlierAttemptsOutputIsConfirmed(long seed) {
    startJob(seed);
    sink.confirmationFails = true;
    queue.runUntil(45_000, () -> false);
    int attempt = cluster.getLastRecord().deployment().attempt();
    var _ = cluster.callLeader(leader -> leader.updateJob("job", spec -> spec.withParallelism(1)));
    queue.runUntil(45_000, () -> false);
    assertThat(cluster.getLastRecord().deployment().attempt()).isGreaterThan(attempt);

    var _ = cluster.callLeader(leader -> leader.cancelJob("job", false));
    queue.runUntil(20_000, () -> false);
    assertThat(cluster.getLastRecord().state()).isEqualTo(JobRecord.State.RUNNING);

    sink.confirmationFails = false;
    assertConfirmedIn(JobRecord.State.FINISHED);
  }

  private void startJob(long seed) {
    queue = new EventQueue(seed);
    cluster = new SimulatedCluster(queue, directory, CopyJob::new);
    sink = ((CopyJob) cluster.job).sink;
    queue.runUntil(600, () -> false);
    var spec = new JobSpec("", 0, "job", "", Map.of(), List.of(), 2);
    var _ = cluster.callLeader(leader -> leader.submitJob(spec));
    assertThat(queue.runUntil(60_000, () -> sink.publicationCount > 1)).isTrue();
  }

  private void assertConfirmedIn(JobRecord.State state) {
    assertThat(queue.runUntil(60_000, () -> cluster.getLastRecord().state() == state))
        .as(cluster::describeProgress)
        .isTrue();
    assertThat(sink.unconfirmedShards).isEmpty();
  }
}
