package io.weir.protocol.job;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import java.util.zip.CRC32C;

/**
 * The stored form of control records: a version byte, the derived binary form, and the CRC-32C of
 * both.
 *
 * <p>Earlier versions are read through their frozen schemas, which match components, enum constants
 * and subtypes by name. A removed component is skipped, and an added one gets the value that {@link
 * io.weir.codec.DefaultFor} states. A stored constant or subtype cannot be removed.
 *
 * <p>The version also rises with the data that the records refer to, such as checkpoints, so that
 * an earlier release refuses a store or savepoint at its start.
 */
public final class StoredFormat {
  private static final byte FORMAT_VERSION = 4;
  private static final FrozenSchemas VERSION_1_SCHEMAS = new FrozenSchemas(1);

  /** Version 3 has the same layout. */
  private static final FrozenSchemas VERSION_2_SCHEMAS = new FrozenSchemas(2);

  private StoredFormat() {}

  public static <T> byte[] encodeValue(Class<T> type, T value) {
    var output = new ByteWriter();
    output.writeByte(FORMAT_VERSION);
    Codecs.forType(type).writeValue(value, output);
    output.writeInt(computeChecksum(output.toByteArray(), output.getPosition()));
    return output.toByteArray();
  }

  public static boolean isVersion1(byte[] bytes) {
    return bytes.length > 0 && bytes[0] == 1;
  }

  /** Throws an IllegalStateException for another version or for damaged {@code bytes}. */
  public static <T> T decodeValue(Class<T> type, byte[] bytes) {
    if (bytes.length > 0 && (bytes[0] < 1 || bytes[0] > FORMAT_VERSION)) {
      throw new IllegalStateException(
          "a stored %s has formatVersion=%d, and this release reads 1 to %d"
              .formatted(type.getSimpleName(), bytes[0], FORMAT_VERSION));
    }
    int checksumOffset = bytes.length - Integer.BYTES;
    if (checksumOffset < 1
        || new ByteReader().wrapRange(bytes, checksumOffset, Integer.BYTES).readInt()
            != computeChecksum(bytes, checksumOffset)) {
      throw new IllegalStateException(
          "a stored %s of %d bytes has an invalid checksum"
              .formatted(type.getSimpleName(), bytes.length));
    }
    Codec<?> codec =
        switch (bytes[0]) {
          case 1 -> VERSION_1_SCHEMAS.get(type);
          case 2, 3 -> VERSION_2_SCHEMAS.get(type);
          default -> Codecs.forType(type);
        };
    return type.cast(codec.readValue(new ByteReader().wrapRange(bytes, 1, checksumOffset - 1)));
  }

  private static int computeChecksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
