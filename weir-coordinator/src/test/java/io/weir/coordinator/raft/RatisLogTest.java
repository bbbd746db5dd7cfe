package io.weir.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.store.ObjectInfo;
import io.weir.coordinator.Fixtures;
import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.net.NodeAddress;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs three Ratis replicas through lost majorities, old disks and empty disks (P5 and P6). */
class RatisLogTest {
  private static final List<NodeAddress> ADDRESSES =
      List.of("a", "b", "c").stream().map(id -> new NodeAddress(id, 0, id, Map.of())).toList();

  /** Several election timeouts. */
  private static final long NO_LEADER_MILLIS = 4000;

  private record Replica(ThreadScheduler scheduler, RatisLog log, ReplicatedState state) {}

  @TempDir Path directory;
  private volatile boolean storeDown;
  private volatile long storeDelayMillis;
  private volatile ToLongFunction<byte[]> messageDelayMillis = _ -> 0;
  private final MemoryStore store = new MemoryStore(this::checkStoreAccess);
  private final Map<String, MemoryNetwork> networks = new ConcurrentHashMap<>();
  private final Map<String, Replica> replicas = new TreeMap<>();

  @BeforeEach
  void startCluster() throws Exception {
    for (NodeAddress address : ADDRESSES) {
      startReplica(address.id(), address.id());
    }
    appendEntry(new LogEntry.Put(Fixtures.createRecord(1, 1)));
    commitCheckpoint(1);
  }

  @AfterEach
  void stopCluster() throws IOException {
    for (String id : List.copyOf(replicas.keySet())) {
      stopReplica(id);
    }
  }

  @Test
  void refusesCommitInMinority() throws Exception {
    String leaderId = waitForLeader();
    for (String id : listFollowers()) {
      stopReplica(id);
    }
    CompletableFuture<?> commit =
        replicas.get(leaderId).log().appendEntry(new LogEntry.Commit(Fixtures.JOB_ID, 2));
    waitUntil(() -> findLeader().isEmpty());
    assertThat(commit.state()).isNotEqualTo(Future.State.SUCCESS);
    assertThat(getCommittedId(leaderId)).isEqualTo(1);
  }

  @Test
  void confirmsLeadershipOnlyWithMajorityInItsTerm() throws Exception {
    String leaderId = waitForLeader();
    RatisLog log = replicas.get(leaderId).log();
    long term = log.getLeaderTerm();
    List<String> followerIds = listFollowers();
    assertThat(log.confirmLeadership(term).join()).isTrue();
    assertThat(replicas.get(followerIds.getFirst()).log().confirmLeadership(term).join()).isFalse();

    MemoryNetwork isolated = networks.remove(leaderId);
    assertThat(log.confirmLeadership(term).join()).isFalse();
    networks.values().forEach(network -> network.reportEndedProcess(leaderId));
    waitUntil(
        () -> followerIds.stream().anyMatch(id -> replicas.get(id).log().getLeaderTerm() > term));
    networks.put(leaderId, isolated);
    assertThat(log.confirmLeadership(term).join()).isFalse();
  }

  @Test
  void confirmsCommitsOnlyWithMajorityAndBeforeTheirFence() throws Exception {
    String leaderId = waitForLeader();
    long term = replicas.get(leaderId).log().getLeaderTerm();
    assertThat(confirmCommit(leaderId, term, 2)).isTrue();
    assertThat(getCommittedId(leaderId)).isEqualTo(2);

    MemoryNetwork isolated = networks.remove(leaderId);
    assertThat(confirmCommit(leaderId, term, 3)).isFalse();
    assertThat(getCommittedId(leaderId)).isEqualTo(2);

    networks.put(leaderId, isolated);
    appendEntry(new LogEntry.Fence(Fixtures.JOB_ID, 1));
    String nextId = waitForLeader();
    var _ = confirmCommit(nextId, replicas.get(nextId).log().getLeaderTerm(), 4);
    assertThat(getCommittedId(nextId)).isLessThan(3);
  }

  @Test
  void replicatesAndReloadsARecordAboveTheDefaultLimitOfRatis() throws Exception {
    RegionRecord record = Fixtures.createRecord(2, 1);
    var error = new JobError("x".repeat(5 << 20), "", "", "", true);
    appendEntry(
        new LogEntry.Put(
            new RegionRecord(
                2,
                record.state(),
                record.deployment(),
                List.of(new RegionRecord.Failure(1, 0, error)))));
    commitCheckpoint(2);
    stopReplica("a");
    startReplica("a", "a");
    commitCheckpoint(3);
    assertThat(replicas.get("a").state().getRegion(Fixtures.JOB_ID).record().version())
        .isEqualTo(2);
  }

  @Test
  void transfersTheLeadershipToAFollower() throws Exception {
    String successorId = listFollowers().getLast();
    waitUntil(
        () -> {
          findLeader()
              .filter(id -> !id.equals(successorId))
              .ifPresent(id -> replicas.get(id).log().transferLeadership(successorId));
          return replicas.get(successorId).log().getLeaderTerm() != 0;
        });
    commitCheckpoint(2);
  }

  @Test
  void readsReplicaIdsOfStoppedLog() throws Exception {
    stopReplica("a");
    assertThat(RatisLog.readReplicaIds(directory.resolve("a")))
        .containsExactlyInAnyOrder("a", "b", "c");
    assertThat(RatisLog.readReplicaIds(directory.resolve("empty"))).isEmpty();
  }

  @Test
  void electsNoLeaderWithVoteFromOldDisk() throws Exception {
    stopReplica("c");
    stopReplica("b");
    copyDirectory("b", "b-old");
    startReplica("b", "b");
    commitCheckpoint(100);
    waitForWitness("b");
    stopReplica("a");
    stopReplica("b");
    startReplica("b", "b-old");
    startReplica("c", "c");
    assertNoLeader();
    startReplica("a", "a");
    waitUntil(() -> replicas.keySet().stream().allMatch(id -> getCommittedId(id) == 100));
  }

  @Test
  void restoresEmptyFollowerUnderSameLeader() throws Exception {
    String followerId = listFollowers().getFirst();
    stopReplica(followerId);
    startReplica(followerId, "empty");
    commitCheckpoint(2);
    stopReplica(waitForLeader());
    commitCheckpoint(3);
    assertThat(getCommittedId(followerId)).isEqualTo(3);
  }

  @Test
  void restoresEmptyFollowerFromSnapshot() throws Exception {
    // Snapshots follow 10,000 entries, and only closed 4 MB segments are purged.
    appendFences(24);
    String followerId = listFollowers().getFirst();
    stopReplica(followerId);
    startReplica(followerId, "empty");
    commitCheckpoint(2);
    waitUntil(() -> Files.notExists(directory.resolve("empty/" + SnapshotInstaller.MARKER_NAME)));
    stopReplica(followerId);
    startReplica(followerId, "empty");
    commitCheckpoint(3);
    assertThat(replicas.get(followerId).state().getRegion(Fixtures.JOB_ID).record())
        .isEqualTo(Fixtures.createRecord(1, 1));
  }

  @Test
  void restoresEmptyFollowerFromSnapshotAboveTheMessageLimit() throws Exception {
    for (int sequence = 1; sequence <= 3; sequence++) {
      appendLargeRecord(sequence);
    }
    appendFences(3);
    commitCheckpoint(2);
    // A replica that stops in order takes a snapshot, and purges its log from 1,024 entries on.
    stopCluster();
    startReplica("a", "a");
    startReplica("b", "b");
    commitCheckpoint(3);

    startReplica("c", "empty");

    commitCheckpoint(4);
    assertThat(replicas.get("c").state().listRegions()).hasSize(4);
  }

  @Test
  void catchesUpOverALinkThatNeedsMoreThanASecondForOneRequest() throws Exception {
    String followerId = listFollowers().getFirst();
    stopReplica(followerId);
    appendLargeRecord(1);
    commitCheckpoint(2);
    messageDelayMillis = message -> message.length / 4096;

    startReplica(followerId, followerId);

    waitUntil(() -> getCommittedId(followerId) == 2);
    commitCheckpoint(3);
  }

  @Test
  void electsTheFirstLeaderWithSlowVotes() throws Exception {
    stopCluster();
    messageDelayMillis =
        message -> PeerCalls.decodeEnvelope(message).kind() == PeerCalls.Kind.VOTE ? 650 : 0;

    startReplica("a", "a");
    startReplica("b", "b");

    commitCheckpoint(2);
  }

  @ParameterizedTest
  @CsvSource({"800, true", "1700, false"})
  void electsALeaderWithASlowStore(long delayMillis, boolean reportsEndedProcess) throws Exception {
    String leaderId = waitForLeader();
    storeDelayMillis = delayMillis;
    try {
      stopReplica(leaderId);
      if (reportsEndedProcess) {
        networks.values().forEach(network -> network.reportEndedProcess(leaderId));
      }
      String successorId = waitForLeader();
      long term = replicas.get(successorId).log().getLeaderTerm();
      storeDelayMillis = 0;
      for (String id : replicas.keySet()) {
        assertThat(new LogWitness(replicas.get(id).scheduler(), store, id).getCurrentTerm())
            .isGreaterThanOrEqualTo(term);
      }
    } finally {
      storeDelayMillis = 0;
    }
  }

  @Test
  void catchesUpAfterPowerLossDuringSnapshotInstallation() throws Exception {
    String id = listFollowers().getFirst();
    stopReplica(id);
    Path unsyncedSnapshot =
        directory.resolve(id + "/" + RatisLog.GROUP_ID.getUuid() + "/sm/snapshot.1_9999");
    assertThatThrownBy(
            () ->
                new SnapshotInstaller(directory.resolve(id))
                    .installSnapshot(
                        () -> {
                          Files.createFile(unsyncedSnapshot);
                          throw new IOException("power loss");
                        }))
        .hasMessage("power loss");
    startReplica(id, id);
    commitCheckpoint(2);
    assertThat(directory.resolve(id).resolve(SnapshotInstaller.MARKER_NAME)).doesNotExist();
  }

  @Test
  void refusesLogWithoutItsFirstSegment() throws Exception {
    String id = waitForLeader();
    stopCluster();
    for (NodeAddress address : ADDRESSES) {
      startReplica(address.id(), address.id());
    }
    commitCheckpoint(2);
    stopReplica(id);
    try (Stream<Path> files = Files.walk(directory.resolve(id))) {
      // A replica that stops in order takes a snapshot, which would cover the segment.
      for (Path file :
          files.filter(path -> path.toString().matches(".*/(log_0-|snapshot\\.)[^/]*")).toList()) {
        Files.delete(file);
      }
    }
    assertThatThrownBy(() -> startReplica(id, id)).hasMessageContaining("lacks the entries before");
  }

  @Test
  void electsIntactReplicaWithVoteOfEmptyOne() throws Exception {
    stopReplica("c");
    stopReplica("b");
    waitUntil(() -> findLeader().isEmpty());
    startReplica("b", "b-empty");
    commitCheckpoint(2);
  }

  @Test
  void startsNewLogOnlyOnceAllReplicasReportLostDisks() throws Exception {
    waitForWitness("a");
    waitForWitness("b");
    long term = replicas.get(waitForLeader()).log().getLeaderTerm();
    stopCluster();
    startReplica("a", "a-empty");
    startReplica("b", "b-empty");
    assertNoLeader();
    startReplica("c", "c-empty");
    assertThat(replicas.get(waitForLeader()).log().getLeaderTerm()).isGreaterThan(term);
    appendEntry(new LogEntry.Put(Fixtures.createRecord(2, 1)));
    commitCheckpoint(2);
  }

  @Test
  void catchesUpWithDiskFromBeforeTheLossOfAllLogs() throws Exception {
    for (int checkpointId = 2; checkpointId <= 40; checkpointId++) {
      appendEntry(new LogEntry.Commit(Fixtures.JOB_ID, checkpointId));
    }
    commitCheckpoint(41);
    // A replica that stops in order takes a snapshot, whose index the new log does not reach.
    stopCluster();
    for (NodeAddress address : ADDRESSES) {
      startReplica(address.id(), address.id() + "-empty");
    }
    appendEntry(new LogEntry.Put(Fixtures.createRecord(2, 1)));
    commitCheckpoint(100);
    String id = listFollowers().getFirst();
    waitForWitness(id);
    stopReplica(id);
    startReplica(id, id);
    commitCheckpoint(101);
    assertThat(replicas.get(id).state().getRegion(Fixtures.JOB_ID).record())
        .isEqualTo(Fixtures.createRecord(2, 1));
  }

  @Test
  void replacesEndedLeaderInOneElection() throws Exception {
    String leaderId = waitForLeader();
    long term = replicas.get(leaderId).log().getLeaderTerm();
    stopReplica(leaderId);
    networks.values().forEach(network -> network.reportEndedProcess(leaderId));
    commitCheckpoint(2);
    RatisLog log = replicas.get(waitForLeader()).log();
    assertThat(log.getLeaderTerm()).isEqualTo(term + 1);
    waitUntil(
        () ->
            log.listReplicas().stream()
                .allMatch(replica -> replica.caughtUp() != replica.id().equals(leaderId)));
  }

  @Test
  void replacesASilentLeaderOnlyOnceTheStoreAllowsAnElection() throws Exception {
    String leaderId = waitForLeader();
    RatisLog log = replicas.get(leaderId).log();
    long term = log.getLeaderTerm();
    storeDown = true;
    // Raft's own heartbeats continue, as if the silence were shorter than an election timeout.
    networks.get(leaderId).dropsMessage =
        message -> PeerCalls.decodeEnvelope(message).kind() == PeerCalls.Kind.KEEPALIVE;

    Thread.sleep(2500);
    assertThat(log.getLeaderTerm()).isEqualTo(term);

    storeDown = false;
    waitUntil(() -> findLeader().filter(id -> !id.equals(leaderId)).isPresent());
  }

  /** Ratis steps down after a pause of its process. */
  @Test
  void confirmsCommitsAfterAStepDownUntilTheStoreAllowsAnElection() throws Exception {
    String leaderId = waitForLeader();
    RatisLog log = replicas.get(leaderId).log();
    long term = log.getLeaderTerm();
    storeDown = true;
    log.stepDown();
    Thread.sleep(4000);

    CompletableFuture<?> append = log.appendEntry(new LogEntry.Fence("absent", 1));
    assertThat(confirmCommit(leaderId, term, 2)).isTrue();
    assertThat(append).isNotDone();

    storeDown = false;
    waitUntil(() -> replicas.values().stream().anyMatch(each -> each.log().getLeaderTerm() > term));
    assertThat(confirmCommit(leaderId, term, 3)).isFalse();
    waitUntil(append::isCompletedExceptionally);
  }

  @Test
  void endsATermAfterAStepDownOnceTheMajorityIsLost() throws Exception {
    String leaderId = waitForLeader();
    RatisLog log = replicas.get(leaderId).log();
    storeDown = true;
    log.stepDown();

    MemoryNetwork isolated = networks.remove(leaderId);
    waitUntil(() -> log.getLeaderTerm() == 0);

    networks.put(leaderId, isolated);
    Thread.sleep(500);
    assertThat(log.getLeaderTerm()).isZero();
  }

  private void checkStoreAccess() throws IOException {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(storeDelayMillis));
    if (storeDown) {
      throw new IOException("injected outage of the store");
    }
  }

  private void startReplica(String id, String directoryName) throws IOException {
    var scheduler = new ThreadScheduler(id, 1);
    var network = new MemoryNetwork(new NodeAddress(id, 1, id, Map.of()), networks);
    network.delayMillis = message -> messageDelayMillis.applyAsLong(message);
    var state = new ReplicatedState();
    replicas.put(
        id,
        new Replica(
            scheduler,
            RatisLog.openLog(
                scheduler,
                network,
                ADDRESSES,
                Files.createDirectories(directory.resolve(directoryName)),
                store,
                state),
            state));
    networks.put(id, network);
  }

  private void stopReplica(String id) throws IOException {
    networks.remove(id);
    Replica replica = replicas.remove(id);
    replica.log().close();
    replica.scheduler().close();
  }

  private void copyDirectory(String sourceName, String targetName) throws IOException {
    PathUtils.copyDirectory(directory.resolve(sourceName), directory.resolve(targetName));
  }

  /** Returns once every running replica has applied the commit. */
  private void commitCheckpoint(long checkpointId) throws Exception {
    appendEntry(new LogEntry.Commit(Fixtures.JOB_ID, checkpointId));
    waitUntil(() -> replicas.keySet().stream().allMatch(id -> getCommittedId(id) == checkpointId));
  }

  private boolean confirmCommit(String id, long term, long checkpointId) {
    var commit = new LogEntry.Commit(Fixtures.JOB_ID, checkpointId);
    return replicas.get(id).log().confirmCommits(term, List.of(commit)).join();
  }

  private void appendEntry(LogEntry entry) throws Exception {
    waitUntil(
        () ->
            findLeader()
                .map(
                    id ->
                        replicas
                            .get(id)
                            .log()
                            .appendEntry(entry)
                            .orTimeout(5, TimeUnit.SECONDS)
                            .handle((_, failure) -> failure == null)
                            .join())
                .orElse(false));
  }

  /** Appends {@code batchCount} batches of 500 entries without an effect. */
  private void appendFences(int batchCount) throws Exception {
    var entry = new LogEntry.Fence("x".repeat(500), 1);
    RatisLog log = replicas.get(waitForLeader()).log();
    for (int batch = 0; batch < batchCount; batch++) {
      CompletableFuture.allOf(
              LongStream.range(0, 500)
                  .mapToObj(_ -> log.appendEntry(entry))
                  .toArray(CompletableFuture<?>[]::new))
          .exceptionally(_ -> null)
          .get(30, TimeUnit.SECONDS);
    }
  }

  private void appendLargeRecord(int sequence) throws Exception {
    var parameters = Map.of("table", "x".repeat(6 << 20));
    var spec = new JobSpec("large-" + sequence, sequence, "large", "", parameters, List.of(), 0);
    Deployment base = Fixtures.createDeployment(1, 2);
    var deployment = new Deployment(spec, 1, base.plan(), base.placement(), null);
    appendEntry(
        new LogEntry.Put(new RegionRecord(1, RegionRecord.State.STOPPED, deployment, List.of())));
  }

  /** Waits until the store has a position of {@code id} from after this call began. */
  private void waitForWitness(String id) throws Exception {
    String prefix = "coordinator/replicas/" + id + "/";
    for (int round = 0; round < 2; round++) {
      List<ObjectInfo> before = store.listObjects(prefix, "");
      appendEntry(new LogEntry.Fence("absent", 1));
      waitUntil(() -> !before.containsAll(store.listObjects(prefix, "")));
    }
  }

  private void assertNoLeader() throws InterruptedException {
    for (long elapsedMillis = 0; elapsedMillis < NO_LEADER_MILLIS; elapsedMillis += 20) {
      assertThat(findLeader()).isEmpty();
      Thread.sleep(20);
    }
  }

  private long getCommittedId(String id) {
    ReplicatedState.Region job = replicas.get(id).state().getRegion(Fixtures.JOB_ID);
    return job == null ? 0 : job.committedCheckpointId();
  }

  private Optional<String> findLeader() {
    return replicas.keySet().stream()
        .filter(id -> replicas.get(id).log().getLeaderTerm() != 0)
        .findFirst();
  }

  private String waitForLeader() throws Exception {
    var leaderId = new AtomicReference<String>();
    waitUntil(
        () -> {
          findLeader().ifPresent(leaderId::set);
          return leaderId.get() != null;
        });
    return leaderId.get();
  }

  private List<String> listFollowers() throws Exception {
    String leaderId = waitForLeader();
    return replicas.keySet().stream().filter(id -> !id.equals(leaderId)).toList();
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(25);
    while (!condition.call()) {
      assertThat(deadlineNanos - System.nanoTime())
          .as("nanoseconds until the timeout")
          .isPositive();
      Thread.sleep(20);
    }
  }
}
