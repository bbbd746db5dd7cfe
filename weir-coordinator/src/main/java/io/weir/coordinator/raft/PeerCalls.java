package io.weir.coordinator.raft;

import static java.util.Objects.requireNonNull;

import io.weir.protocol.concurrent.Mailbox;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.format.WireFormat;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.net.SilentPeers;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Requests and replies between replicas, over the node's authenticated links. */
final class PeerCalls {
  static final long TIMEOUT_MILLIS = 1000;

  private static final WireFormat<Envelope> FORMAT = new WireFormat<>(Envelope.class);

  enum Kind {
    VOTE,
    APPEND,
    SNAPSHOT,
    ELECTION,
    LAST_ENTRY,
    /** Its handler does not block, so it runs on the network's thread. */
    TERM,
    /** Has no reply. Its body is the id of the leader that the sender has lost. */
    KEEPALIVE,
    REPLY,
    ERROR
  }

  /** Answers a request. It may block. */
  interface Handler {
    byte[] handleRequest(Kind kind, byte[] body) throws IOException;
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Envelope(Kind kind, long callId, byte[] body) {}

  private final Network network;
  private final Map<String, NodeAddress> peers;
  private final Map<String, NodeAddress> sendersById = new ConcurrentHashMap<>();
  private final Mailbox requests;
  private final SilentPeers silentPeers;
  private final LeaderMonitor leaderMonitor;
  private final AtomicLong callCount = new AtomicLong(System.nanoTime());
  private final Map<Long, CompletableFuture<Envelope>> calls = new ConcurrentHashMap<>();

  PeerCalls(Scheduler scheduler, Network network, List<NodeAddress> replicas) {
    this.network = network;
    this.peers = replicas.stream().collect(Collectors.toMap(NodeAddress::id, replica -> replica));
    this.requests = new Mailbox(scheduler::executeBlocking);
    silentPeers = new SilentPeers(scheduler::getNanoTime);
    network.addPeerListener(silentPeers);
    leaderMonitor =
        new LeaderMonitor(
            listPeerIds(), () -> TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime()));
  }

  LeaderMonitor getLeaderMonitor() {
    return leaderMonitor;
  }

  /** See {@link LeaderMonitor#recordKeepalive}. */
  void sendKeepalives(String suspectId) {
    var keepalive = new Envelope(Kind.KEEPALIVE, 0, suspectId.getBytes(StandardCharsets.UTF_8));
    listPeerIds().stream()
        .filter(id -> !silentPeers.isSilent(id))
        .forEach(id -> sendEnvelope(id, keepalive));
  }

  /**
   * Returns the address of this replica, that in the last message of another, or else its
   * configured one.
   */
  NodeAddress getAddress(String replicaId) {
    return replicaId.equals(getLocalId())
        ? network.getLocalAddress()
        : sendersById.getOrDefault(replicaId, requireNonNull(peers.get(replicaId)));
  }

  String getLocalId() {
    return network.getLocalAddress().id();
  }

  /** Returns the ids of the other replicas. */
  List<String> listPeerIds() {
    return peers.keySet().stream().filter(id -> !id.equals(getLocalId())).sorted().toList();
  }

  List<NodeAddress> listPeers() {
    return listPeerIds().stream().map(id -> requireNonNull(peers.get(id))).toList();
  }

  void startServing(Handler handler) {
    network.setReceiver(
        Network.RAFT_PROTOCOL,
        (sender, message) -> {
          sendersById.put(sender.id(), sender);
          Envelope envelope = decodeEnvelope(message);
          if (envelope.kind() == Kind.REPLY || envelope.kind() == Kind.ERROR) {
            calls.getOrDefault(envelope.callId(), new CompletableFuture<>()).complete(envelope);
          } else if (envelope.kind() == Kind.KEEPALIVE) {
            leaderMonitor.recordKeepalive(
                sender.id(), new String(envelope.body(), StandardCharsets.UTF_8));
          } else if (peers.containsKey(sender.id())) {
            Executor executor = envelope.kind() == Kind.TERM ? Runnable::run : requests;
            executor.execute(() -> sendEnvelope(sender.id(), createReply(handler, envelope)));
          }
        });
  }

  void stopServing() {
    network.setReceiver(Network.RAFT_PROTOCOL, (_, _) -> {});
  }

  /** Blocks until the reply arrives, for at most a second and one more for each MiB of body. */
  byte[] callPeer(String peerId, Kind kind, byte[] body) throws IOException {
    try {
      return startCall(peerId, kind, body, TIMEOUT_MILLIS * (1 + (body.length >> 20))).get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException exception) {
      throw new IOException(
          "call kind=" + kind + " to " + peerId + " failed: " + exception.getCause(), exception);
    }
  }

  CompletableFuture<byte[]> startCall(String peerId, Kind kind, byte[] body, long timeoutMillis) {
    long callId = callCount.incrementAndGet();
    var result = new CompletableFuture<Envelope>();
    calls.put(callId, result);
    if (silentPeers.allowsRepetition(peerId, body.length)) {
      sendEnvelope(peerId, new Envelope(kind, callId, body));
    }
    return result
        .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
        .whenComplete((_, _) -> calls.remove(callId))
        .thenCompose(
            reply ->
                reply.kind() == Kind.REPLY
                    ? CompletableFuture.completedFuture(reply.body())
                    : CompletableFuture.failedFuture(
                        new IOException(new String(reply.body(), StandardCharsets.UTF_8))));
  }

  private static Envelope createReply(Handler handler, Envelope request) {
    try {
      return new Envelope(
          Kind.REPLY, request.callId(), handler.handleRequest(request.kind(), request.body()));
    } catch (IOException | RuntimeException exception) {
      return new Envelope(
          Kind.ERROR, request.callId(), exception.toString().getBytes(StandardCharsets.UTF_8));
    }
  }

  static Envelope decodeEnvelope(byte[] message) {
    return FORMAT.decodeMessage(message);
  }

  private void sendEnvelope(String peerId, Envelope envelope) {

    network
        .getLink(requireNonNull(peers.get(peerId)), Network.AUTO_TRANSPORT)
        .sendMessage(FORMAT.encodeMessage(Network.RAFT_PROTOCOL, envelope));
  }
}
