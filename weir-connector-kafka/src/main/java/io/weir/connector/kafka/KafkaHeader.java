package io.weir.connector.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.io.ByteWriter;
import io.weir.codec.Utf8;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** One header of a Kafka record. A record can have several of one name. */
@SuppressWarnings("ArrayRecordComponent")
public record KafkaHeader(String name, byte @Nullable [] value) {
  public KafkaHeader {
    Objects.requireNonNull(name, "the name of a header is null");
  }

  /** Returns a header whose value is UTF-8 text. */
  public static KafkaHeader ofText(String name, String text) {
    return new KafkaHeader(name, Utf8.encodeText(text));
  }

  /** Returns the value as UTF-8 text, or null if it is null. */
  public @Nullable String decodeText() {
    return value == null ? null : new String(value, UTF_8);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KafkaHeader header
        && name.equals(header.name)
        && Arrays.equals(value, header.value);
  }

  @Override
  public int hashCode() {
    return 31 * name.hashCode() + Arrays.hashCode(value);
  }

  @Override
  public String toString() {
    return name + "=" + decodeText();
  }

  /** Reads the headers that follow a record's value in Kafka's message format 2. */
  static List<KafkaHeader> readHeaders(byte[] array, int offset) {
    ByteBuffer input = ByteBuffer.wrap(array).position(offset);
    var headers = new ArrayList<KafkaHeader>();
    for (int count = ByteUtils.readVarint(input); count > 0; count--) {
      String name = new String(Objects.requireNonNull(readBytes(input)), UTF_8);
      headers.add(new KafkaHeader(name, readBytes(input)));
    }
    return headers;
  }

  /** The inverse of {@link #readHeaders}. */
  static void writeHeaders(List<KafkaHeader> headers, ByteWriter output) {
    output.writeVarInt(headers.size() << 1);
    for (KafkaHeader header : headers) {
      writeBytes(Utf8.encodeText(header.name), output);
      writeBytes(header.value, output);
    }
  }

  private static byte @Nullable [] readBytes(ByteBuffer input) {
    int length = ByteUtils.readVarint(input);
    if (length < 0) {
      return null;
    }
    var bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }

  /** The length is a zigzag varint, in which 1 stands for -1. */
  private static void writeBytes(byte @Nullable [] bytes, ByteWriter output) {
    output.writeVarInt(bytes == null ? 1 : bytes.length << 1);
    if (bytes != null) {
      output.writeBytes(bytes);
    }
  }
}
