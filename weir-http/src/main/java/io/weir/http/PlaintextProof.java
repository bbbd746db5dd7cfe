package io.weir.http;

import io.weir.network.ClusterSecret;

/**
 * Shows a client that an address is a coordinator of its cluster that serves plain HTTP, before the
 * client sends the token there. A coordinator with TLS gives no proof, so none can be relayed.
 */
final class PlaintextProof {
  static final String CHALLENGE_HEADER = "Weir-Challenge";
  static final String PROOF_HEADER = "Weir-Proof";

  /** Keeps a challenge from selecting the token or the proof of a node. */
  private static final String PURPOSE_PREFIX = "plaintext-api:";

  private PlaintextProof() {}

  static String createProof(ClusterSecret secret, String challenge) {
    return secret.createProof(PURPOSE_PREFIX + challenge);
  }

  static boolean verifyProof(ClusterSecret secret, String challenge, String proof) {
    return secret.verifyProof(PURPOSE_PREFIX + challenge, proof);
  }
}
