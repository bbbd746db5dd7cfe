package io.weir.protocol.job;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Names the store's copy of a job JAR after the SHA-256 of its bytes. */
public final class JarObjects {
  private JarObjects() {}

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  public static String formatName(byte[] digest) {
    return "jars/" + HexFormat.of().formatHex(digest);
  }
}
