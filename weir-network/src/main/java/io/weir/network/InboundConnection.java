package io.weir.network;

import io.weir.api.transport.ByteStream;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The receiving side of a link's connection. It delivers each message at once, and never waits for
 * a receiver.
 */
final class InboundConnection extends Connection {
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 10_000;

  /** Releases the connection of a machine that has vanished. A live sender reconnects. */
  private static final long IDLE_TIMEOUT_MILLIS = 600_000;

  /** Identifies a link. Several processes with one node id can be alive at once. */
  record SessionKey(String senderId, long incarnation, long sessionId) {}

  /** How many messages of a link have been delivered, over all its connections. */
  static final class Session {
    final NodeAddress sender;

    long messageCount;
    @Nullable InboundConnection connection;

    Session(NodeAddress sender) {
      this.sender = sender;
    }
  }

  private final NodeNetwork network;

  private @Nullable String nonce;
  private @Nullable Session session;
  private long idleMillis;

  InboundConnection(NodeNetwork network, ByteStream stream) throws IOException {
    // Only the network thread uses an inbound connection, so its lock is never contended.
    super(network.loop, stream, new Object());
    this.network = network;
  }

  @Override
  void handleFrame(byte[] frame) throws IOException {
    Session current = session;
    if (current == null) {
      handleHandshake(decodeHandshake(frame));
      return;
    }
    if (frame.length > 0) {
      current.messageCount++;
      network.deliverMessage(current.sender, frame);
    } else {
      queueHandshake(new Handshake.Received(current.messageCount));
    }
  }

  @Override
  void handleClose(Exception cause) {
    network.inboundConnections.remove(this);
    if (session != null) {
      session.connection = null;
    }
  }

  void handleTick() {
    Session current = session;
    boolean active = takeReceiveActivity() && current != null;
    idleMillis = active ? 0 : idleMillis + Network.TICK_MILLIS;
    if (idleMillis > (current == null ? HANDSHAKE_TIMEOUT_MILLIS : IDLE_TIMEOUT_MILLIS)) {
      closeConnection(new IOException("timeout after idleMillis=" + idleMillis));
    } else if (current != null && active && hasPartialFrame()) {
      // The sender's ping is queued behind this frame, which may take seconds on a slow network.
      queueHandshake(new Handshake.Received(current.messageCount));
      flushFrames();
    }
  }

  private void handleHandshake(Handshake message) throws IOException {
    NodeAddress local = network.getLocalAddress();
    switch (message) {
      case Handshake.Hello hello when nonce == null -> {
        nonce = ClusterSecret.generateText();
        queueHandshake(
            new Handshake.Challenge(
                nonce,
                network.secret.createProof(
                    Handshake.describeProof(
                        Handshake.ACCEPTOR, local.id(), local.incarnation(), hello.nonce())),
                local.id(),
                local.incarnation()));
      }

      case Handshake.Resume resume
          when nonce != null
              && network.secret.verifyProof(
                  Handshake.describeProof(
                      Handshake.CONNECTOR, local.id(), local.incarnation(), nonce),
                  String.valueOf(resume.proof())) ->
          resumeSession(resume);
      default -> throw new IOException("authentication failed");
    }
  }

  private void resumeSession(Handshake.Resume resume) {
    Session resumed =
        network.inboundSessions.computeIfAbsent(
            new SessionKey(resume.sender().id(), resume.sender().incarnation(), resume.sessionId()),
            _ -> new Session(resume.sender()));
    if (resumed.connection != null) {
      resumed.connection.closeConnection(new IOException("replaced by a new connection"));
    }
    resumed.connection = this;
    session = resumed;
    authenticated = true;
    queueHandshake(new Handshake.Received(resumed.messageCount));
  }
}
