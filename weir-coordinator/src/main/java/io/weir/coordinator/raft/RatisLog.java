package io.weir.coordinator.raft;

import io.weir.api.store.ObjectStore;
import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.ReplicatedLog;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.control.KeepaliveHistory;
import io.weir.protocol.control.StallMeter;
import io.weir.protocol.control.StoreProbe;
import io.weir.protocol.job.StoredFormat;
import io.weir.protocol.net.Link;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.net.PeerListener;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicated log on Apache Ratis. */
public final class RatisLog implements ReplicatedLog, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisLog.class);
  static final RaftGroupId GROUP_ID =
      RaftGroupId.valueOf(UUID.nameUUIDFromBytes("weir".getBytes(StandardCharsets.UTF_8)));
  private static final long WITNESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long QUERY_TIMEOUT_MILLIS = 200;

  /** How long after its start a replica uses the short timeouts of the first election. */
  private static final long FAST_START_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Scheduler scheduler;
  private final ReplicatedState state;
  private final ObjectStore store;
  private final PeerCalls calls;
  private final LinkRpc rpc;
  private final LogWitness witness;
  private final LogStateMachine stateMachine;
  private final RaftServer server;
  private final DivisionInfo info;
  private final LeaderTerm leaderTerm;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong callCount = new AtomicLong();
  private final AtomicBoolean replacingLeader = new AtomicBoolean();
  private volatile boolean closed;

  /**
   * Starts the replica of this node, with its log in {@code directory}. It discards a log that is
   * behind the {@link LogWitness}: the replicas may have started another log since, and Ratis never
   * replaces the entries that a snapshot covers.
   */
  public static RatisLog openLog(
      Scheduler scheduler,
      Network network,
      List<NodeAddress> replicas,
      Path directory,
      ObjectStore store,
      ReplicatedState state)
      throws IOException {
    var log = new RatisLog(scheduler, network, replicas, directory, store, state);
    TermIndex lastEntry = log.rpc.getLastEntry();
    if (lastEntry.getTerm() > 0 && !log.witness.isCovered(lastEntry)) {
      log.close();
      new SnapshotInstaller(directory).discardLog("the log is outdated at lastEntry=" + lastEntry);
      state.clearRegions();
      log = new RatisLog(scheduler, network, replicas, directory, store, state);
    }
    log.startMonitoring(network);
    return log;
  }

  /** Returns the replicas of the log in {@code directory}, or none if it has applied no entry. */
  public static List<String> readReplicaIds(Path directory) throws IOException {
    Path file = directory.resolve(GROUP_ID.getUuid() + "/current/raft-meta.conf");
    try {
      return RaftProtos.LogEntryProto.parseFrom(Files.readAllBytes(file))
          .getConfigurationEntry()
          .getPeersList()
          .stream()
          .map(peer -> peer.getId().toStringUtf8())
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException exception) {
      throw createOpenException(directory, exception.toString());
    }
  }

  private RatisLog(
      Scheduler scheduler,
      Network network,
      List<NodeAddress> replicas,
      Path directory,
      ObjectStore store,
      ReplicatedState state)
      throws IOException {
    this.scheduler = scheduler;
    this.state = state;
    this.store = store;
    String id = network.getLocalAddress().id();
    witness = new LogWitness(scheduler, store, id);
    stateMachine = new LogStateMachine(state, witness.getCurrentTerm());
    calls = new PeerCalls(scheduler, network, replicas);
    var installer = new SnapshotInstaller(directory);
    installer.discardInterruptedLog();
    var stallMeter = new StallMeter(scheduler);
    stallMeter.scheduleSample();
    rpc =
        new LinkRpc(
            calls, witness, new CandidacyDelay(scheduler, stallMeter), installer, this::stepDown);
    var parameters = new Parameters();
    parameters.put(LinkRpcType.class.getName(), rpc, LinkRpc.class);
    List<RaftPeer> peers =
        replicas.stream()
            .map(
                replica ->
                    RaftPeer.newBuilder()
                        .setId(replica.id())
                        .setAddress(replica.id() + ":0")
                        .build())
            .toList();
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(id))
            .setGroup(RaftGroup.valueOf(GROUP_ID, peers))
            .setStateMachine(stateMachine)
            .setProperties(createProperties(directory))
            .setParameters(parameters)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    try {
      server.start();
    } catch (CompletionException exception) {
      throw createOpenException(directory, Throwables.getRootCause(exception).toString());
    }
    long startIndex = server.getDivision(GROUP_ID).getRaftLog().getStartIndex();
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    if (startIndex > (snapshot == null ? 0 : snapshot.getIndex() + 1)) {
      server.close();
      throw createOpenException(directory, "it lacks the entries before index=" + startIndex);
    }
    info = server.getDivision(GROUP_ID).getInfo();
    leaderTerm = new LeaderTerm(this::getReadyTerm, witness::getCurrentTerm, rpc::confirmTerm);
  }

  private void startMonitoring(Network network) {
    scheduler.executeBlocking(this::updateWitness);
    scheduler.scheduleAction(FAST_START_NANOS, this::endFastStart);
    exchangeKeepalives();
    network.addPeerListener(
        new PeerListener() {
          @Override
          public void handlePeerSilence(Link link, long silenceMillis) {}

          @Override
          public void handleLinkFailure(Link link, boolean processEnded) {
            if (processEnded && isFollowerOf(link.getPeer().id())) {
              startReplacement(link.getPeer().id(), () -> true);
            }
          }
        });
  }

  /**
   * Ratis keeps the first election's timeouts until it has a leader, and also waits no longer for a
   * vote. It reads them anew for each round.
   */
  private void endFastStart() {
    RaftProperties properties = server.getProperties();
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(
        properties, RaftServerConfigKeys.Rpc.timeoutMax(properties));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(
        properties, RaftServerConfigKeys.Rpc.timeoutMin(properties));
  }

  /** Returns all replicas by id. Only the leader's answer is current. */
  public List<ReplicaStatus> listReplicas() {
    String localId = calls.getLocalId();
    return Stream.concat(
            Stream.of(new ReplicaStatus(calls.getAddress(localId), true, true, true)),
            calls.listPeerIds().stream().map(rpc::getFollowerStatus))
        .sorted(Comparator.comparing(ReplicaStatus::id))
        .toList();
  }

  @Override
  public long getLeaderTerm() {
    return leaderTerm.getTerm();
  }

  @Override
  public CompletableFuture<Boolean> confirmLeadership(long term) {
    return rpc.confirmTerm(term).thenApply(confirmed -> confirmed && getLeaderTerm() == term);
  }

  @Override
  public CompletableFuture<Boolean> confirmCommits(long term, List<LogEntry.Commit> commits) {
    return confirmLeadership(term)
        .thenApply(
            confirmed -> {
              if (confirmed) {
                commits.forEach(state::applyEntry);
              }
              return confirmed;
            });
  }

  /** After Ratis has stepped down, the result fails only with the {@link LeaderTerm}. */
  @Override
  public CompletableFuture<?> appendEntry(LogEntry entry) {
    CompletableFuture<Object> termEnd = leaderTerm.getEnd();
    return submitEntry(entry)
        .exceptionallyCompose(
            failure -> info.isLeader() ? CompletableFuture.failedFuture(failure) : termEnd);
  }

  private CompletableFuture<Object> submitEntry(LogEntry entry) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(GROUP_ID)
            .setCallId(callCount.incrementAndGet())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(
                Message.valueOf(
                    ByteString.copyFrom(StoredFormat.encodeValue(LogEntry.class, entry))))
            .build();
    try {
      return server
          .submitClientRequestAsync(request)
          .thenCompose(
              reply ->
                  reply.isSuccess()
                      ? CompletableFuture.completedFuture(reply)
                      : CompletableFuture.failedFuture(reply.getException()));
    } catch (IOException exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }

  @Override
  public List<NodeAddress> listPeers() {
    return calls.listPeers();
  }

  @Override
  public void transferLeadership(String replicaId) {
    scheduler.executeBlocking(() -> startTransfer(RaftPeerId.valueOf(replicaId)));
  }

  @Override
  public void close() throws IOException {
    closed = true;
    server.close();
  }

  /**
   * Ratis never lowers a follower's match index within a term, so a follower with an old disk can
   * only catch up in a new one.
   */
  void stepDown() {
    LOGGER.warn("a follower has lost log entries: starting a new term, in which it catches up");
    startTransfer(null);
  }

  /** Without a {@code successor}, any replica may win the next election. */
  @SuppressWarnings("NullAway")
  private void startTransfer(@Nullable RaftPeerId successor) {
    try {
      var _ =
          server.transferLeadershipAsync(
              new TransferLeadershipRequest(
                  clientId,
                  server.getId(),
                  GROUP_ID,
                  callCount.incrementAndGet(),
                  successor,
                  3000));
    } catch (IOException exception) {
      LOGGER.warn("cannot step down: {}", exception.toString());
    }
  }

  private long getReadyTerm() {
    long term = info.getCurrentTerm();
    return info.isLeaderReady() && info.getCurrentTerm() == term ? term : 0;
  }

  private boolean isFollowerOf(String id) {
    return info.isFollower() && RaftPeerId.valueOf(id).equals(info.getLeaderId());
  }

  private void exchangeKeepalives() {
    if (closed) {
      return;
    }
    leaderTerm.checkMajority();
    LeaderMonitor monitor = calls.getLeaderMonitor();
    String leaderId = Objects.toString(info.getLeaderId(), LeaderMonitor.NO_SUSPECT);
    boolean silent = info.isFollower() && monitor.isSilent(leaderId);
    calls.sendKeepalives(silent ? leaderId : LeaderMonitor.NO_SUSPECT);
    if (silent && monitor.isSuspectedByMajority(leaderId)) {
      startReplacement(leaderId, () -> probeStore() && monitor.isSilent(leaderId));
    }
    scheduler.scheduleAction(
        TimeUnit.MILLISECONDS.toNanos(KeepaliveHistory.INTERVAL_MILLIS), this::exchangeKeepalives);
  }

  /**
   * A candidate's term deposes a leader that was only paused, and without the store no replica
   * could vote for a successor. Returns true if a write has succeeded. Blocks.
   */
  private boolean probeStore() {
    try {
      var _ = StoreProbe.writeReplicaProbe(store, calls.getLocalId());
      return true;
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  private void startReplacement(String leaderId, BooleanSupplier precondition) {
    if (replacingLeader.compareAndSet(false, true)) {
      scheduler.executeBlocking(
          () -> {
            try {
              replaceLeader(leaderId, precondition);
            } finally {
              replacingLeader.set(false);
            }
          });
    }
  }

  /**
   * Skips the election timeout for a leader that has ended or is silent. Only the survivor with the
   * longest log stands, so that the vote is not split, and only if {@code precondition} holds.
   */
  private void replaceLeader(String leaderId, BooleanSupplier precondition) {
    try {
      var entries =
          new TreeMap<>(
              rpc.fetchLastEntries(
                  calls.listPeerIds().stream().filter(id -> !id.equals(leaderId)).toList(),
                  QUERY_TIMEOUT_MILLIS));
      TermIndex lastEntry = rpc.getLastEntry();
      entries.put(calls.getLocalId(), lastEntry);
      if (Collections.max(entries.entrySet(), Map.Entry.comparingByValue())
              .getKey()
              .equals(calls.getLocalId())
          && precondition.getAsBoolean()
          && isFollowerOf(leaderId)) {
        LOGGER.info("starting an election to replace leader={}", leaderId);
        server.startLeaderElection(
            RaftProtos.StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(
                    RaftProtos.RaftRpcRequestProto.newBuilder()
                        .setRequestorId(RaftPeerId.valueOf(leaderId).toByteString())
                        .setReplyId(server.getId().toByteString())
                        .setRaftGroupId(
                            RaftProtos.RaftGroupIdProto.newBuilder()
                                .setId(GROUP_ID.toByteString())))
                .setLeaderLastEntry(LinkRpc.toProto(lastEntry))
                .build());
      }
    } catch (IOException exception) {
      LOGGER.warn(
          "cannot start an election to replace leader={}: {}", leaderId, exception.toString());
    }
  }

  /**
   * Lets the longest log lead if every replica answers and none has the witnessed position. The
   * leader then adopts the jobs from the store.
   */
  private void checkForLostEntries() throws IOException {
    TermIndex lastEntry = rpc.getLastEntry();
    if (info.getLeaderId() != null || witness.isCovered(lastEntry)) {
      return;
    }
    var entries = new HashMap<>(rpc.fetchLastEntries(calls.listPeerIds(), QUERY_TIMEOUT_MILLIS));
    entries.put(calls.getLocalId(), lastEntry);
    TermIndex longest = Collections.max(entries.values());
    if (entries.size() > calls.listPeerIds().size() && !witness.isCovered(longest)) {
      LOGGER.warn(
          "all replicas have lost the entries after {}: the jobs continue from the store", longest);
      witness.lowerPosition(longest);
    }
  }

  private void updateWitness() {
    if (closed) {
      return;
    }
    Throwable failure = stateMachine.getLogFailure();
    if (failure != null || !info.isAlive()) {
      // Ratis never resumes after a write error. Ending the process lets a restart recover the
      // replica.
      throw new IllegalStateException("the replicated log has failed", failure);
    }
    try {
      checkForLostEntries();
      witness.recordPosition(stateMachine.getLastAppliedTermIndex());
    } catch (IOException exception) {
      LOGGER.warn("cannot record the log position in the store: {}", exception.toString());
    }
    scheduler.scheduleAction(
        WITNESS_INTERVAL_NANOS, () -> scheduler.executeBlocking(this::updateWitness));
  }

  private static IOException createOpenException(Path directory, String reason) {
    return new IOException(
        "cannot open the log in "
            + directory
            + ": "
            + reason
            + ". If it is damaged, delete that directory: the replica catches up from the others");
  }

  private static RaftProperties createProperties(Path directory) {
    var properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new LinkRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
    // These apply only if replaceLeader starts no election, or that election fails.
    TimeDuration minElectionTimeout = TimeDuration.valueOf(1200, TimeUnit.MILLISECONDS);
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, minElectionTimeout);
    RaftServerConfigKeys.Rpc.setTimeoutMax(
        properties, TimeDuration.valueOf(1600, TimeUnit.MILLISECONDS));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(
        properties, TimeDuration.valueOf(300, TimeUnit.MILLISECONDS));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(
        properties, TimeDuration.valueOf(600, TimeUnit.MILLISECONDS));
    // A leader steps down after a pause of this length. It is also the minimum delay of the next
    // candidacy after a lost majority, so this is the highest value that delays none.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, minElectionTimeout);
    // Ratis otherwise closes a server that has been paused for a minute.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, TimeUnit.DAYS));
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("4MB"));
    int maxEntryBytes = MAX_RECORD_BYTES + (1 << 20);
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(
        properties, SizeInBytes.valueOf(maxEntryBytes));
    // Ratis requires room for an entry's length and checksum.
    RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf(maxEntryBytes + 8));
    // A chunk and its envelope must fit into one message of a link.
    RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(
        properties, SizeInBytes.valueOf("1MB"));
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, 10_000);
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
    return properties;
  }
}
