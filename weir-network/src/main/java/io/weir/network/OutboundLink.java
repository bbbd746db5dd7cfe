package io.weir.network;

import static java.util.Objects.requireNonNull;

import io.weir.api.transport.ByteStream;
import io.weir.api.transport.Transport;
import io.weir.protocol.net.Link;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sending side of a link. It keeps each message until the peer acknowledges it, and resends the
 * rest after reconnecting. The network thread does all the work, except that a sender copies
 * buffered messages into shared memory itself. Both hold the link's lock for it.
 */
final class OutboundLink implements Link {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutboundLink.class);
  private static final byte[] PING = new byte[0];
  private static final long SILENCE_REPORT_MILLIS = 4 * Network.TICK_MILLIS;
  private static final long RECONNECT_MILLIS = 20 * Network.TICK_MILLIS;
  private static final long FAILURE_MILLIS = 120_000;
  private static final int COORDINATOR_PING_TICKS = 12;

  /** The buffered bytes for which the peer is woken. */
  private static final int FLUSH_BYTES = 256 * 1024;

  /** The heap that a retained message occupies beyond its length. */
  private static final int MESSAGE_OVERHEAD_BYTES = 32;

  /**
   * A dying process can reset a connection that it has just accepted, before connections are
   * refused.
   */
  private static final int IMMEDIATE_RECONNECT_COUNT = 3;

  /** Changes only under the link's lock, and only in this order. */
  private enum State {
    /** No message has been written, so the link has not tried to connect. */
    UNUSED,
    ACTIVE,
    FAILED
  }

  private final NodeNetwork network;
  private final NodeAddress peer;
  private final Transport requestedTransport;
  private final Transport fallbackTransport;
  private final long sessionId;
  private final Queue<byte[]> submitted = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean flushScheduled = new AtomicBoolean();
  private final ArrayDeque<byte[]> unacknowledged = new ArrayDeque<>(2);
  private final AtomicInteger bufferedBytes = new AtomicInteger();
  private volatile Transport transport;
  private volatile State state = State.UNUSED;
  private volatile boolean usesSharedMemory;
  private @Nullable Connection connection;
  private long acknowledgedCount;
  private long peerIncarnation;
  private long bytesSincePing;
  private boolean awaitingReply = true;
  private long silenceMillis;
  private int reconnectCount;
  private String disconnectionCause = "none";

  /**
   * Creates a link that uses {@code fallbackTransport} whenever {@code transport} cannot connect.
   */
  OutboundLink(
      NodeNetwork network,
      NodeAddress peer,
      Transport transport,
      Transport fallbackTransport,
      long sessionId) {
    this.network = network;
    this.peer = peer;
    this.peerIncarnation = peer.incarnation();
    this.requestedTransport = transport;
    this.fallbackTransport = fallbackTransport;
    this.transport = transport;
    this.sessionId = sessionId;
  }

  @Override
  public NodeAddress getPeer() {
    return peer;
  }

  @Override
  public String getTransportName() {
    return transport.getName();
  }

  boolean isActive() {
    return state == State.ACTIVE;
  }

  String getRequestedTransportName() {
    return requestedTransport.getName();
  }

  @Override
  public void sendMessage(byte[] message) {
    submitMessage(message);
    scheduleWrite();
  }

  @Override
  public void bufferMessage(byte[] message) {
    submitMessage(message);
    if (bufferedBytes.addAndGet(message.length) >= FLUSH_BYTES) {
      flushMessages();
    } else if (usesSharedMemory) {
      tryAppendMessages(false);
    }
  }

  @Override
  public void flushMessages() {
    if (bufferedBytes.getAndSet(0) > 0 && !(usesSharedMemory && tryAppendMessages(true))) {
      scheduleWrite();
    }
  }

  synchronized void handleTick() {
    flushMessages();
    Connection current = connection;
    if (current != null && !awaitingReply && isPingDue()) {
      queuePing(current);
      current.flushFrames();
    }
    if (state == State.ACTIVE && awaitingReply) {
      handleSilentTick();
    }
  }

  /** Only a worker's silence is reported, and a coordinator's address has no incarnation. */
  private boolean isPingDue() {
    return network.pingBudget.isPingDue(
        sessionId, peer.incarnation() == 0 ? COORDINATOR_PING_TICKS : 1);
  }

  private void handleSilentTick() {
    silenceMillis += Network.TICK_MILLIS;
    if (silenceMillis == RECONNECT_MILLIS) {
      LOGGER.warn(
          "peer={} at {} has not answered over {} for {} ms; last disconnection: {}",
          peer.id(),
          peer.endpoints().get(transport.getName()),
          transport.getName(),
          silenceMillis,
          disconnectionCause);
    }
    Connection current = connection;
    if (silenceMillis >= FAILURE_MILLIS) {
      failLink(false);
    } else if (current == null) {
      openConnection();
    } else if (silenceMillis % RECONNECT_MILLIS == 0) {
      current.closeConnection(new SocketTimeoutException("silent for " + silenceMillis + " ms"));
    }
    if (state != State.FAILED && silenceMillis >= SILENCE_REPORT_MILLIS) {
      network.notifyListeners(listener -> listener.handlePeerSilence(this, silenceMillis));
    }
  }

  synchronized void failLink(boolean processEnded) {
    if (state == State.FAILED) {
      return;
    }
    state = State.FAILED;
    submitted.clear();
    unacknowledged.clear();
    if (connection != null) {
      connection.closeConnection(new IOException("the link has failed"));
    }
    network.removeLink(this);
    network.notifyListeners(listener -> listener.handleLinkFailure(this, processEnded));
  }

  private void submitMessage(byte[] message) {
    if (message.length == 0 || message.length > Connection.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "messageBytes=" + message.length + " is outside 1.." + Connection.MAX_MESSAGE_BYTES);
    }
    if (state != State.FAILED) {
      submitted.add(message);
    }
  }

  private void scheduleWrite() {
    if (state != State.FAILED && !flushScheduled.getAndSet(true)) {
      network.loop.executeAction(this::writeMessages);
    }
  }

  /** Returns false if the network thread must write the messages, or resend them. */
  private synchronized boolean tryAppendMessages(boolean wakeReader) {
    Connection ready = queueSubmittedMessages();
    if (ready == null) {
      return false;
    }
    try {
      ready.appendFrames(wakeReader);
      return true;
    } catch (IOException exception) {
      network.loop.executeAction(() -> closeConnection(ready, exception));
      return false;
    }
  }

  private synchronized void closeConnection(Connection broken, IOException cause) {
    broken.closeConnection(cause);
  }

  private synchronized void writeMessages() {
    flushScheduled.set(false);
    bufferedBytes.set(0);
    Connection ready = queueSubmittedMessages();
    if (ready != null) {
      ready.flushFrames();
    } else if (state == State.UNUSED) {
      state = State.ACTIVE;
      openConnection();
    }
  }

  /** Returns the connection if it is authenticated, and has then queued the messages on it. */
  private @Nullable Connection queueSubmittedMessages() {
    Connection ready = connection != null && connection.authenticated ? connection : null;
    for (byte[] message = submitted.poll();
        message != null && state != State.FAILED;
        message = submitted.poll()) {
      unacknowledged.add(message);
      if (ready != null) {
        queueMessage(ready, message);
      }
    }
    return ready;
  }

  private void queueMessage(Connection ready, byte[] message) {
    ready.queueFrame(message);
    bytesSincePing += message.length + MESSAGE_OVERHEAD_BYTES;
    if (bytesSincePing >= network.pingBudget.getRetentionBytes()) {
      queuePing(ready);
    }
  }

  private void queuePing(Connection ready) {
    ready.queueFrame(PING);
    bytesSincePing = 0;
    awaitingReply = true;
  }

  private void openConnection() {
    try {
      var opened =
          new OutboundConnection(
              transport.openStream(requireNonNull(peer.endpoints().get(transport.getName()))));
      connection = opened;
      usesSharedMemory = opened.hasMemoryStream();
      opened.queueHandshake(new Handshake.Hello(opened.nonce));
      opened.flushFrames();
    } catch (IOException exception) {
      handleDisconnection(exception);
    }
  }

  private void handleDisconnection(Exception cause) {
    boolean failedToConnect =
        (connection == null || !connection.authenticated)
            && !(cause instanceof SocketTimeoutException);
    boolean fallsBack =
        failedToConnect && state != State.FAILED && !transport.equals(fallbackTransport);
    transport = failedToConnect ? fallbackTransport : requestedTransport;
    connection = null;
    awaitingReply = true;
    disconnectionCause = cause.toString();
    if (fallsBack) {
      LOGGER.warn(
          "cannot reach peer={} over {}, so the link tries {}: {}",
          peer.id(),
          requestedTransport.getName(),
          transport.getName(),
          disconnectionCause);
      openConnection();
    } else if (cause instanceof ConnectException
        && !String.valueOf(cause.getMessage()).contains("timed out")) {
      failLink(true);
    } else if (state != State.FAILED && reconnectCount++ < IMMEDIATE_RECONNECT_COUNT) {
      openConnection();
    }
  }

  private final class OutboundConnection extends Connection {
    final String nonce = ClusterSecret.generateText();
    private boolean peerVerified;

    OutboundConnection(ByteStream stream) throws IOException {
      super(network.loop, stream, OutboundLink.this);
    }

    @Override
    void handleFrame(byte[] frame) throws IOException {
      switch (decodeHandshake(frame)) {
        case Handshake.Challenge challenge when !peerVerified -> answerChallenge(challenge);
        case Handshake.Received received when peerVerified ->
            acknowledgeMessages(received.messageCount());
        default -> throw new IOException("unexpected handshake");
      }
    }

    @Override
    void handleClose(Exception cause) {
      handleDisconnection(cause);
    }

    private void answerChallenge(Handshake.Challenge challenge) throws IOException {
      if (!network.secret.verifyProof(
          Handshake.describeProof(
              Handshake.ACCEPTOR, challenge.nodeId(), challenge.incarnation(), nonce),
          String.valueOf(challenge.proof()))) {
        throw new IOException("the peer has another cluster secret or store");
      }
      if (!peer.id().equals(challenge.nodeId())
          || (peerIncarnation != 0 && peerIncarnation != challenge.incarnation())) {
        failLink(true);
        return;
      }
      peerIncarnation = challenge.incarnation();
      peerVerified = true;
      queueHandshake(
          new Handshake.Resume(
              network.secret.createProof(
                  Handshake.describeProof(
                      Handshake.CONNECTOR, peer.id(), peerIncarnation, challenge.nonce())),
              network.getLocalAddress(),
              sessionId));
    }

    private void acknowledgeMessages(long messageCount) {
      if (messageCount < acknowledgedCount
          || messageCount > acknowledgedCount + unacknowledged.size()) {
        failLink(false);
        return;
      }
      for (; acknowledgedCount < messageCount; acknowledgedCount++) {
        unacknowledged.removeFirst();
      }
      awaitingReply = false;
      disconnectionCause = "none";
      silenceMillis = 0;
      reconnectCount = 0;
      if (!authenticated) {
        authenticated = true;
        unacknowledged.forEach(message -> queueMessage(this, message));
      }
    }
  }
}
