package io.weir.connector.kafka.client;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.UUID;

/** Names the topics that Weir creates. Running jobs depend on these names. */
public final class TopicNames {
  /** With the hash and a shard number, the name stays within Kafka's 249 characters. */
  private static final int MAX_READABLE_LENGTH = 200;

  private TopicNames() {}

  /** Returns a legal name, with a hash that distinguishes parts whose readable forms are equal. */
  public static String createName(String... parts) {
    String readable = String.join(".", parts).replaceAll("[^A-Za-z0-9._-]", "");
    UUID hash = UUID.nameUUIDFromBytes(String.join("\n", parts).getBytes(StandardCharsets.UTF_8));
    return readable.substring(0, Math.min(readable.length(), MAX_READABLE_LENGTH))
        + "."
        + HexFormat.of().toHexDigits(hash.getLeastSignificantBits(), 12);
  }
}
