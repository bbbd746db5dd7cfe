package io.weir.protocol.job;

import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** The codecs that read the control records of an earlier {@link StoredFormat} version. */
final class FrozenSchemas extends ClassValue<Codec<?>> {
  private final int formatVersion;

  FrozenSchemas(int formatVersion) {
    this.formatVersion = formatVersion;
  }

  @Override
  protected Codec<?> computeValue(Class<?> type) {
    var schemas = new Properties();
    try (InputStream input =
        FrozenSchemas.class.getResourceAsStream(
            "version-" + formatVersion + "-schemas.properties")) {
      schemas.load(input);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    String schema = schemas.getProperty(type.getSimpleName());
    if (schema == null) {
      throw new IllegalStateException(
          "formatVersion=" + formatVersion + " has no " + type.getSimpleName());
    }
    return Codecs.forStoredSchema(type, schema);
  }
}
