package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job neither finishes nor stops with output that its destination has not made visible. */
@Tag("simulation")
final class PublicationConfirmationTest {
  private static final String UNAVAILABLE_SINK_PARAMETER = "unavailable-sink";

  /** Makes a shard's publications visible only at a confirmation, as after a skipped marker. */
  private static class DeferringSink implements Sink<String> {
    final Set<Integer> unconfirmedShards = new HashSet<>();
    int publicationCount;

    /** The claims that found a publication which the runtime considers unconfirmed. */
    int unconfirmedClaimCount;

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
      SinkProgress progress = delegate.findProgress(context, shard);
      if (progress != null && claim.isPublicationUnconfirmed(progress)) {
        unconfirmedClaimCount++;
      }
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
    private final CommitHistory commits;
    private final SimulatedSource<String> source;

    CopyJob(EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector faults) {
      this.commits = commits;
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
      DataStream<String> lines = graph.readFrom("source0", source);
      lines.writeTo("sink", sink);
      if (parameters.asMap().containsKey(UNAVAILABLE_SINK_PARAMETER)) {
        lines.writeTo(
            "unavailable",
            new DeferringSink(sink.delegate) {
              @Override
              public SinkWriter claimShard(ConnectorContext context, int shard, ShardClaim claim)
                  throws IOException {
                // The check of a restore withdraws the claim in these calls.
                var _ = claim.resolveSequence(null, _ -> null);
                var _ = claim.createMetadata();
                throw new IOException("injected outage");
              }
            });
      }
    }
  }

  @TempDir Path directory;
  private EventQueue queue;
  private SimulatedCluster cluster;
  private DeferringSink sink;

  @SeededTest(seedCount = 4)
  void confirmsTheOutputBeforeTheJobFinishes(long seed) {
    startJob(seed);

    assertConfirmedIn(RegionRecord.State.FINISHED);
  }

  @SeededTest(seedCount = 4)
  void confirmsTheOutputBeforeTheJobStops(long seed) {
    startJob(seed);
    var _ = cluster.callLeader(leader -> leader.stopJob("job"));

    assertConfirmedIn(RegionRecord.State.STOPPED);
  }

  @SeededTest(seedCount = 4)
  void confirmsTheOutputBeforeTheJobIsCancelled(long seed) {
    startJob(seed);
    var _ = cluster.callLeader(leader -> leader.cancelJob("job", false));

    assertConfirmedIn(RegionRecord.State.CANCELLED);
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
    assertThat(cluster.getLastRecord().state()).isEqualTo(RegionRecord.State.RUNNING);

    sink.confirmationFails = false;
    assertConfirmedIn(RegionRecord.State.FINISHED);
  }

  @SeededTest(seedCount = 8)
  void keepsAConfirmationIfTheJobStopsWhileAnotherSinkIsDown(long seed) {
    startJob(seed, Map.of(UNAVAILABLE_SINK_PARAMETER, "true"));
    callLeader(leader -> leader.stopJob("job"));
    assertConfirmedIn(RegionRecord.State.STOPPED);

    if (seed % 2 == 0) {
      callLeader(leader -> leader.updateJob("job", spec -> spec));
    } else {
      var savepoint = new MemoryStore(() -> {});
      callLeader(leader -> leader.createSavepoint("job", savepoint));
      Deployment stopped = cluster.getLastRecord().deployment();
      callLeader(leader -> leader.cancelJob("job", true));
      assertConfirmedIn(RegionRecord.State.CANCELLED);
      queue.runUntil(2000, () -> false);
      var job = (CopyJob) cluster.job;
      job.source.clearAcknowledgments();
      job.commits.restartAfter(stopped.base().checkpointId());
      callLeader(
          leader ->
              leader.restoreJob(
                  createSpec(
                      Map.of(
                          UNAVAILABLE_SINK_PARAMETER,
                          "true",
                          RuntimeParameters.RESET_SINKS,
                          "unavailable")),
                  savepoint,
                  null));
    }

    assertNoUnconfirmedClaim();
  }

  @SeededTest(seedCount = 8)
  void confirmsTheOutputAtAShutdown(long seed) {
    startJob(seed);

    assertThat(queue.runUntil(2500, prepareShutdown()::isDone)).isTrue();
    int publicationCount = sink.publicationCount;
    // The job still commits checkpoints.
    queue.runUntil(seed % 2 == 0 ? 0 : 500, () -> false);
    assertThat(sink.publicationCount).isEqualTo(publicationCount);
    assertThat(sink.unconfirmedShards).isEmpty();
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 100));

    assertNoUnconfirmedClaim();
  }

  @Test
  void recordsNoShutdownWithoutAConfirmation() throws IOException {
    startJob(0);
    sink.confirmationFails = true;
    // As in `cluster stop`, the coordinators end first.
    SimulatedCluster.COORDINATOR_IDS.forEach(id -> cluster.restartNode(id, 3000));

    assertThat(queue.runUntil(2500, prepareShutdown()::isDone)).isFalse();
    assertThat(cluster.store.listObjects("jobs/", ""))
        .noneMatch(object -> object.name().endsWith("-shutdown"));
  }

  @Test
  void reportsAnUnconfirmedPublicationAfterACrash() {
    startJob(0);

    cluster.workerIds.forEach(id -> cluster.restartNode(id, 100));

    assertThat(queue.runUntil(60_000, () -> sink.unconfirmedClaimCount > 0)).isTrue();
  }

  private CompletableFuture<Void> prepareShutdown() {
    return CompletableFuture.allOf(
        cluster.workerIds.stream()
            .map(id -> cluster.workers.get(id).prepareShutdown())
            .toArray(CompletableFuture<?>[]::new));
  }

  private void assertNoUnconfirmedClaim() {
    int expectedCount = ((CopyJob) cluster.job).source.listEntries().size();
    assertThat(queue.runUntil(60_000, () -> sink.delegate.lineCount == expectedCount)).isTrue();
    assertThat(sink.unconfirmedClaimCount).isZero();
  }

  private <T> void callLeader(Function<Leader, CompletableFuture<T>> operation) {
    CompletableFuture<?> result = cluster.callLeader(operation);
    assertThat(queue.runUntil(120_000, result::isDone)).isTrue();
    result.join();
  }

  private static JobSpec createSpec(Map<String, String> parameters) {
    return new JobSpec("", 0, "job", "", parameters, List.of(), 2);
  }

  private void startJob(long seed) {
    startJob(seed, Map.of());
  }

  private void startJob(long seed, Map<String, String> parameters) {
    queue = new EventQueue(seed);
    cluster = new SimulatedCluster(queue, directory, CopyJob::new);
    sink = ((CopyJob) cluster.job).sink;
    queue.runUntil(600, () -> false);
    JobSpec spec = createSpec(parameters);
    var _ = cluster.callLeader(leader -> leader.submitJob(spec));
    assertThat(queue.runUntil(60_000, () -> sink.publicationCount > 1)).isTrue();
  }

  private void assertConfirmedIn(RegionRecord.State state) {
    assertThat(queue.runUntil(60_000, () -> cluster.getLastRecord().state() == state))
        .as(cluster::describeProgress)
        .isTrue();
    assertThat(sink.unconfirmedShards).isEmpty();
  }
}
