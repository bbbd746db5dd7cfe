package io.weir.protocol.job;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;
import java.util.zip.CRC32C;

/**
 * The stored form of control records: a version byte, the derived binary form, and the CRC-32C of
 * both.
 *
 * <p>Version 1 is read through its frozen schemas, which match components by name. A component that
 * version 1 lacks gets the value that {@link io.weir.codec.DefaultFor} states.
 *
 * <p>Versions 2 and 3 have one layout. The version also rises with the data that the records refer
 * to, such as checkpoints, so that an earlier release refuses a store or savepoint at its start.
 */
public final class StoredFormat {
  private static final byte FORMAT_VERSION = 3;
  private static final String VERSION_1_SCHEMAS = "version-1-schemas.properties";
  private static final ClassValue<Codec<?>> VERSION_1_CODECS =
      new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
          return Codecs.forStoredSchema(type, readVersion1Schema(type));
        }
      };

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
    Codec<?> codec = isVersion1(bytes) ? VERSION_1_CODECS.get(type) : Codecs.forType(type);
    return type.cast(codec.readValue(new ByteReader().wrapRange(bytes, 1, checksumOffset - 1)));
  }

  private static String readVersion1Schema(Class<?> type) {
    var schemas = new Properties();
    try (InputStream input = StoredFormat.class.getResourceAsStream(VERSION_1_SCHEMAS)) {
      schemas.load(input);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    String schema = schemas.getProperty(type.getSimpleName());
    if (schema == null) {
      throw new IllegalStateException("formatVersion=1 has no " + type.getSimpleName());
    }
    return schema;
  }

  private static int computeChecksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
