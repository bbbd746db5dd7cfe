package io.weir.network;

import io.weir.api.io.Codec;
import io.weir.protocol.format.WireFormat;
import io.weir.protocol.net.NodeAddress;

/**
 * The first four frames of a connection, in order. Each side proves that it knows the secret, for
 * the other's nonce.
 */
sealed interface Handshake {

  String ACCEPTOR = "accept";
  String CONNECTOR = "connect";
  Codec<Handshake> CODEC = new WireFormat<>(Handshake.class);

  /**
   * Returns the text that a proof covers. It names the accepting process, so that a proof for one
   * node is invalid at every other.
   */
  static String describeProof(
      String role, String acceptorId, long acceptorIncarnation, String nonce) {
    return role + " " + acceptorIncarnation + " " + acceptorId + " " + nonce;
  }

  record Hello(String nonce) implements Handshake {}

  record Challenge(String nonce, String proof, String nodeId, long incarnation)
      implements Handshake {}

  /** {@code sessionId} identifies the link, which may have used earlier connections. */
  record Resume(String proof, NodeAddress sender, long sessionId) implements Handshake {}

  /** Also answers each ping later on, which acknowledges the messages before it. */
  record Received(long messageCount) implements Handshake {}
}
