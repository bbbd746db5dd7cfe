package io.weir.protocol.format;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.codec.Codecs;

/**
 * The form of messages that pass between releases: a {@link FormatVersion} byte, and the derived
 * binary form of that version. A component that the active version lacks is not sent, and the
 * receiver gets its default.
 */
public final class WireFormat<T> implements Codec<T> {
  private final Class<T> type;

  public WireFormat(Class<T> type) {
    this.type = type;
    // Deriving a codec takes tens of milliseconds, for which no message should wait.
    var _ = Codecs.forType(type);
  }

  /** Returns a message of a link, which starts with the byte {@code protocol}. */
  public byte[] encodeMessage(byte protocol, T value) {
    var output = new ByteWriter();
    output.writeByte(protocol);
    writeValue(value, output);
    return output.toByteArray();
  }

  /** The sender must be authenticated, since its version proves that the cluster has reached it. */
  public T decodeMessage(byte[] message) {
    FormatVersion.raiseActive(message[1]);
    return readValue(new ByteReader().wrapRange(message, 1, message.length - 1));
  }

  @Override
  public void writeValue(T value, ByteWriter output) {
    int version = FormatVersion.getActive();
    output.writeByte((byte) version);
    getCodec(version).writeValue(value, output);
  }

  @Override
  public T readValue(ByteReader input) {
    int version = input.readByte();
    if (version < FormatVersion.FIRST_ROLLING || version > FormatVersion.getLatest()) {
      throw new IllegalStateException(
          "the peer sends formatVersion=%d, and release=%s reads %d to %d"
              .formatted(
                  version,
                  Release.CURRENT.name(),
                  FormatVersion.FIRST_ROLLING,
                  FormatVersion.getLatest()));
    }
    return getCodec(version).readValue(input);
  }

  private Codec<T> getCodec(int version) {
    return FrozenSchemas.getCodec(type, version, Codecs.AddedValues.OMIT);
  }
}
