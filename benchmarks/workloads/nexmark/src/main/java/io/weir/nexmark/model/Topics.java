package io.weir.nexmark.model;

import java.nio.ByteBuffer;

/** The Kafka topics, whose values are JSON with snake-case names. */
public final class Topics {
  public static final String EVENTS = "nexmark-events";

  private Topics() {}

  public static byte[] encodeKey(Result result) {
    return ByteBuffer.allocate(Long.BYTES).putLong(result.selectKey()).array();
  }
}
