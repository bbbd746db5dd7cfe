package io.weir.network;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The secret that all nodes and clients of a cluster share. Only proofs derived from it are ever
 * sent.
 */
public final class ClusterSecret {
  private static final int MIN_LENGTH = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final SecretKeySpec key;
  private final @Nullable ClusterSecret accepted;

  public ClusterSecret(String text) {
    this(text, null);
  }

  /** Creates a secret that also verifies the proofs of {@code accepted}, during a rotation. */
  public ClusterSecret(String text, @Nullable ClusterSecret accepted) {
    this.accepted = accepted;
    if (text.strip().length() < MIN_LENGTH) {
      throw new IllegalArgumentException(
          "the cluster secret must have at least " + MIN_LENGTH + " characters");
    }
    key = new SecretKeySpec(text.strip().getBytes(StandardCharsets.UTF_8), "HmacSHA256");
  }

  /** Returns 256 random bits as text, for a new secret or a challenge. */
  public static String generateText() {
    var bytes = new byte[32];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /** Returns the proof of knowing the secret for {@code purpose}. */
  public String createProof(String purpose) {
    try {
      Mac mac = Mac.getInstance(key.getAlgorithm());
      mac.init(key);
      return HexFormat.of().formatHex(mac.doFinal(purpose.getBytes(StandardCharsets.UTF_8)));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** Returns an independent secret for {@code purpose}, which accepts that of the accepted one. */
  public ClusterSecret deriveSecret(String purpose) {
    return new ClusterSecret(
        createProof(purpose), accepted == null ? null : accepted.deriveSecret(purpose));
  }

  public boolean verifyProof(String purpose, String proof) {
    return MessageDigest.isEqual(
            createProof(purpose).getBytes(StandardCharsets.UTF_8),
            proof.getBytes(StandardCharsets.UTF_8))
        || (accepted != null && accepted.verifyProof(purpose, proof));
  }
}
