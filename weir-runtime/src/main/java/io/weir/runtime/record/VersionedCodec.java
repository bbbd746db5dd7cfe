package io.weir.runtime.record;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import java.util.List;

/** Prefixes each value with the index of its schema, so that an upgraded job reads older values. */
public final class VersionedCodec<T> implements Codec<T> {
  public static final int MAX_SCHEMA_COUNT = 256;

  private final Codec<T> currentCodec;
  private final byte currentIndex;
  private final List<Codec<T>> storedCodecs;

  /** Creates a codec for the history {@code schemas}, whose last entry is that of {@code type}. */
  public VersionedCodec(Class<T> type, List<String> schemas) {
    currentCodec = Codecs.forType(type);
    currentIndex = (byte) (schemas.size() - 1);
    storedCodecs =
        schemas.stream()
            .limit(schemas.size() - 1)
            .map(schema -> Codecs.forStoredSchema(type, schema))
            .toList();
  }

  @Override
  public void writeValue(T value, ByteWriter output) {
    writeSchemaIndex(output);
    currentCodec.writeValue(value, output);
  }

  /** Starts a value that the caller continues in the current schema. */
  public void writeSchemaIndex(ByteWriter output) {
    output.writeByte(currentIndex);
  }

  @Override
  public T readValue(ByteReader input) {
    byte index = input.readByte();
    return index == currentIndex
        ? currentCodec.readValue(input)
        : storedCodecs.get(index & 0xFF).readValue(input);
  }
}
