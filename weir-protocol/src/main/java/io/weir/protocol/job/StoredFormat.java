package io.weir.protocol.job;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.codec.Codecs;
import io.weir.protocol.format.FormatVersion;
import io.weir.protocol.format.FrozenSchemas;
import java.util.zip.CRC32C;

/**
 * The stored form of control records: a {@link FormatVersion} byte, the derived binary form, and
 * the CRC-32C of both.
 *
 * <p>Earlier versions are read through their frozen schemas, which match components, enum constants
 * and subtypes by name. A removed component is skipped, and an added one gets the value that {@link
 * io.weir.codec.DefaultFor} states. A stored constant or subtype cannot be removed.
 *
 * <p>The version also rises with the data that the records refer to, such as checkpoints, so that
 * an earlier release refuses a store or savepoint at its start.
 */
public final class StoredFormat {
  private StoredFormat() {}

  /** Throws an IllegalStateException if the active version cannot hold all of {@code value}. */
  public static <T> byte[] encodeValue(Class<T> type, T value) {
    var output = new ByteWriter();
    int version = FormatVersion.getActive();
    output.writeByte((byte) version);
    FrozenSchemas.getCodec(type, version, Codecs.AddedValues.REFUSE).writeValue(value, output);
    output.writeInt(computeChecksum(output.toByteArray(), output.getPosition()));
    return output.toByteArray();
  }

  public static boolean isVersion1(byte[] bytes) {
    return getVersion(bytes) == 1;
  }

  static int getVersion(byte[] bytes) {
    return bytes.length == 0 ? 0 : bytes[0];
  }

  /** Throws an IllegalStateException for another version or for damaged {@code bytes}. */
  public static <T> T decodeValue(Class<T> type, byte[] bytes) {
    if (bytes.length > 0 && (bytes[0] < 1 || bytes[0] > FormatVersion.getLatest())) {
      throw new IllegalStateException(
          "a stored %s has formatVersion=%d, and this release reads 1 to %d"
              .formatted(type.getSimpleName(), bytes[0], FormatVersion.getLatest()));
    }
    int checksumOffset = bytes.length - Integer.BYTES;
    if (checksumOffset < 1
        || new ByteReader().wrapRange(bytes, checksumOffset, Integer.BYTES).readInt()
            != computeChecksum(bytes, checksumOffset)) {
      throw new IllegalStateException(
          "a stored %s of %d bytes has an invalid checksum"
              .formatted(type.getSimpleName(), bytes.length));
    }
    return FrozenSchemas.getCodec(type, bytes[0], Codecs.AddedValues.REFUSE)
        .readValue(new ByteReader().wrapRange(bytes, 1, checksumOffset - 1));
  }

  private static int computeChecksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
