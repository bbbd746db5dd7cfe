package io.weir.coordinator.raft;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.raft.PeerCalls.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/** Carries Ratis's calls as {@link PeerCalls}, and applies the {@link LogWitness} to them. */
final class LinkRpc implements RaftServerRpc {
  private final PeerCalls calls;
  private final LogWitness witness;
  private final CandidacyDelay candidacy;
  private final SnapshotInstaller installer;
  private final Runnable regressionListener;
  private final Map<String, TermIndex> matchedEntries = new ConcurrentHashMap<>();
  private final Map<String, ReplicaStatus> statusById = new ConcurrentHashMap<>();
  private @Nullable RaftServer server;

  /**
   * Creates the endpoint. It calls {@code regressionListener} on a leader when a follower lacks
   * entries that it has acknowledged.
   */
  LinkRpc(
      PeerCalls calls,
      LogWitness witness,
      CandidacyDelay candidacy,
      SnapshotInstaller installer,
      Runnable regressionListener) {
    this.installer = installer;
    this.calls = calls;
    this.witness = witness;
    this.candidacy = candidacy;
    this.regressionListener = regressionListener;
  }

  LinkRpc attachServer(RaftServer attached) {
    server = attached;
    return this;
  }

  ReplicaStatus getFollowerStatus(String followerId) {
    return statusById.getOrDefault(
        followerId, new ReplicaStatus(calls.getAddress(followerId), false, false, false));
  }

  /** Returns the end of this replica's log, with term 0 if it is empty. */
  TermIndex getLastEntry() throws IOException {
    RaftServer.Division division = requireNonNull(server).getDivision(RatisLog.GROUP_ID);
    TermIndex last = division.getRaftLog().getLastEntryTermIndex();
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    return last != null
        ? last
        : snapshot != null ? snapshot.getTermIndex() : TermIndex.valueOf(0, 0);
  }

  /**
   * Returns the ends of the logs of those {@code peerIds} that answer within {@code timeoutMillis}.
   * Blocks.
   */
  Map<String, TermIndex> fetchLastEntries(List<String> peerIds, long timeoutMillis)
      throws IOException {
    var replies = new HashMap<String, CompletableFuture<byte[]>>();
    peerIds.forEach(
        id -> replies.put(id, calls.startCall(id, Kind.LAST_ENTRY, new byte[0], timeoutMillis)));
    var entries = new HashMap<String, TermIndex>();
    for (Map.Entry<String, CompletableFuture<byte[]>> reply : replies.entrySet()) {
      if (reply.getValue().handle((_, failure) -> failure == null).join()) {
        entries.put(
            reply.getKey(),
            toTermIndex(RaftProtos.TermIndexProto.parseFrom(reply.getValue().join())));
      }
    }
    return entries;
  }

  /**
   * Completes with true once enough peers for a majority with this replica have answered that they
   * are in no term after {@code term}. Each records its term in the witness before it votes.
   */
  CompletableFuture<Boolean> confirmTerm(long term) {
    List<String> peerIds = calls.listPeerIds();
    if (peerIds.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    var result = new CompletableFuture<Boolean>();
    var missingCount = new AtomicInteger((peerIds.size() + 1) / 2);
    CompletableFuture<?>[] replies =
        peerIds.stream()
            .map(id -> calls.startCall(id, Kind.TERM, new byte[0], PeerCalls.TIMEOUT_MILLIS))
            .map(
                call ->
                    call.thenAccept(
                        reply -> {
                          if (parseTerm(reply) <= term && missingCount.decrementAndGet() == 0) {
                            result.complete(true);
                          }
                        }))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(replies).whenComplete((_, _) -> result.complete(false));
    return result;
  }

  @Override
  public void start() {
    calls.startServing((kind, body) -> handleRequest(kind, body).toByteArray());
  }

  /**
   * Ratis ignores the vote of an empty log, so that one intact replica could never lead two new
   * ones. The voter's witness has checked the candidate, so the reply omits the voter's log end.
   *
   * <p>A pre-vote counts once both replicas have reserved the next term, so the term does not rise
   * while the store is slow or down. The call ends within the minimum election timeout: after that,
   * Ratis would repeat a forced election without a pre-vote.
   */
  @Override
  public RaftProtos.RequestVoteReplyProto requestVote(RaftProtos.RequestVoteRequestProto request)
      throws IOException {
    if (request.getPreVote() && !candidacy.admitCandidacy()) {
      throw new IOException("replica=" + calls.getLocalId() + " is starved, and stands later");
    }
    checkCandidate(request);
    long deadlineNanos =
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PeerCalls.TIMEOUT_MILLIS);
    if (!request.getPreVote()) {
      witness.prepareTerm(request.getCandidateTerm());
    }
    var reply =
        RaftProtos.RequestVoteReplyProto.parseFrom(
            callPeer(request.getServerRequest(), Kind.VOTE, request));
    if (reply.getServerReply().getSuccess()) {
      long remainingMillis = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
      if (request.getPreVote()) {
        witness.reserveTerm(request.getCandidateTerm() + 1, remainingMillis);
      } else {
        witness.recordTerm(request.getCandidateTerm(), remainingMillis);
      }
    }
    return reply.toBuilder().clearLastEntry().build();
  }

  @Override
  public RaftProtos.AppendEntriesReplyProto appendEntries(
      RaftProtos.AppendEntriesRequestProto request) throws IOException {
    String follower = request.getServerRequest().getReplyId().toStringUtf8();
    boolean responsive = false;
    boolean caughtUp = false;
    try {
      var reply =
          RaftProtos.AppendEntriesReplyProto.parseFrom(
              callPeer(request.getServerRequest(), Kind.APPEND, request));
      responsive = true;
      caughtUp =
          reply.getResult() == AppendResult.SUCCESS
              && reply.getNextIndex() > request.getLeaderCommit();
      detectRegression(follower, request, reply);
      return reply;
    } finally {
      statusById.put(
          follower, new ReplicaStatus(calls.getAddress(follower), false, responsive, caughtUp));
    }
  }

  @Override
  public RaftProtos.InstallSnapshotReplyProto installSnapshot(
      RaftProtos.InstallSnapshotRequestProto request) throws IOException {
    return RaftProtos.InstallSnapshotReplyProto.parseFrom(
        callPeer(request.getServerRequest(), Kind.SNAPSHOT, request));
  }

  @Override
  public RaftProtos.StartLeaderElectionReplyProto startLeaderElection(
      RaftProtos.StartLeaderElectionRequestProto request) throws IOException {
    return RaftProtos.StartLeaderElectionReplyProto.parseFrom(
        callPeer(request.getServerRequest(), Kind.ELECTION, request));
  }

  @Override
  public RpcType getRpcType() {
    return new LinkRpcType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved(calls.getLocalId(), 0);
  }

  /** The replicas are fixed, and the links reconnect by themselves. */
  @Override
  public void addRaftPeers(Collection<RaftPeer> added) {}

  @Override
  public void handleException(RaftPeerId peer, Exception exception, boolean reconnect) {}

  @Override
  public void close() {
    calls.stopServing();
  }

  static RaftProtos.TermIndexProto toProto(TermIndex entry) {
    return RaftProtos.TermIndexProto.newBuilder()
        .setTerm(entry.getTerm())
        .setIndex(entry.getIndex())
        .build();
  }

  /**
   * Ratis takes a request without a previous entry to follow index 0 instead of -1. So it would
   * commit the follower's entry after those of the request, which may be a former leader's.
   */
  private static RaftProtos.AppendEntriesRequestProto limitCommitIndex(
      RaftProtos.AppendEntriesRequestProto request) {
    if (request.hasPreviousLog()) {
      return request;
    }
    long lastIndex =
        request.getEntriesCount() == 0
            ? RaftLog.INVALID_LOG_INDEX
            : request.getEntriesList().getLast().getIndex();
    return request.toBuilder()
        .setLeaderCommit(Math.min(request.getLeaderCommit(), lastIndex))
        .build();
  }

  private static long parseTerm(byte[] reply) {
    try {
      return RaftProtos.TermIndexProto.parseFrom(reply).getTerm();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static TermIndex toTermIndex(RaftProtos.TermIndexProto entry) {
    return TermIndex.valueOf(entry.getTerm(), entry.getIndex());
  }

  private void detectRegression(
      String follower,
      RaftProtos.AppendEntriesRequestProto request,
      RaftProtos.AppendEntriesReplyProto reply) {
    TermIndex matched = matchedEntries.get(follower);
    if (reply.getResult() == AppendResult.SUCCESS && request.getEntriesCount() > 0) {
      matchedEntries.put(
          follower, TermIndex.valueOf(request.getLeaderTerm(), reply.getNextIndex() - 1));
    } else if (reply.getResult() == AppendResult.INCONSISTENCY
        && matched != null
        && matched.getTerm() == request.getLeaderTerm()
        && reply.getNextIndex() <= matched.getIndex()) {
      matchedEntries.remove(follower);
      regressionListener.run();
    }
  }

  /** Runs on the candidate and on each voter. */
  private void checkCandidate(RaftProtos.RequestVoteRequestProto request) throws IOException {
    if (!witness.isCovered(toTermIndex(request.getCandidateLastEntry()))) {
      throw new IOException(
          "candidate "
              + request.getServerRequest().getRequestorId().toStringUtf8()
              + " lacks entries that "
              + calls.getLocalId()
              + " has seen committed");
    }
  }

  private RaftProtos.RequestVoteReplyProto handleVoteRequest(
      RaftProtos.RequestVoteRequestProto request) throws IOException {
    checkCandidate(request);
    if (!request.getPreVote()) {
      witness.recordTerm(request.getCandidateTerm(), PeerCalls.TIMEOUT_MILLIS);
    }
    RaftProtos.RequestVoteReplyProto reply = requireNonNull(server).requestVote(request);
    if (request.getPreVote() && reply.getServerReply().getSuccess()) {
      witness.reserveTerm(request.getCandidateTerm() + 1, PeerCalls.TIMEOUT_MILLIS);
    }
    return reply;
  }

  private MessageLite handleRequest(Kind kind, byte[] body) throws IOException {
    RaftServer local = requireNonNull(server);
    return switch (kind) {
      case VOTE -> handleVoteRequest(RaftProtos.RequestVoteRequestProto.parseFrom(body));
      case APPEND -> {
        var request = RaftProtos.AppendEntriesRequestProto.parseFrom(body);
        witness.recordTerm(request.getLeaderTerm(), PeerCalls.TIMEOUT_MILLIS);
        yield local.appendEntries(limitCommitIndex(request));
      }
      case SNAPSHOT -> {
        var request = RaftProtos.InstallSnapshotRequestProto.parseFrom(body);
        yield installer.installSnapshot(() -> local.installSnapshot(request));
      }
      case ELECTION ->
          local.startLeaderElection(RaftProtos.StartLeaderElectionRequestProto.parseFrom(body));
      case LAST_ENTRY -> toProto(getLastEntry());
      case TERM -> toProto(TermIndex.valueOf(witness.getCurrentTerm(), 0));
      case KEEPALIVE, REPLY, ERROR -> throw new IOException("kind=" + kind + " is no request");
    };
  }

  private byte[] callPeer(RaftProtos.RaftRpcRequestProto header, Kind kind, MessageLite request)
      throws IOException {
    return calls.callPeer(header.getReplyId().toStringUtf8(), kind, request.toByteArray());
  }
}
