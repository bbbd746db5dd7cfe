package io.weir.protocol.job;

import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Properties;

/** The codecs that read the control records of an earlier {@link StoredFormat} version. */
final class FrozenSchemas extends ClassValue<Codec<?>> {
  /** The names under which renamed classes are stored, by their present simple names. */
  private static final Map<String, String> STORED_NAMES = Map.of("RegionRecord", "JobRecord");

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
    String name = type.getSimpleName();
    String schema = schemas.getProperty(STORED_NAMES.getOrDefault(name, name));
    if (schema == null) {
      throw new IllegalStateException("formatVersion=" + formatVersion + " has no " + name);
    }
    return Codecs.forStoredSchema(type, schema);
  }
}
