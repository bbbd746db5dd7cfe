package io.weir.protocol.format;

import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;

/** The codecs of control records and messages in each {@link FormatVersion}. */
public final class FrozenSchemas {
  /** The names under which renamed classes are stored, by their present simple names. */
  private static final Map<String, String> NAMES_UP_TO_VERSION_3 =
      Map.of("RegionRecord", "JobRecord");

  private record Key(Class<?> type, int version, Codecs.AddedValues addedValues) {}

  private static final Map<Key, Codec<?>> CODECS = new ConcurrentHashMap<>();

  private FrozenSchemas() {}

  /** Below {@link FormatVersion#FIRST_ROLLING}, the result only reads {@code version}. */
  @SuppressWarnings("unchecked")
  public static <T> Codec<T> getCodec(Class<T> type, int version, Codecs.AddedValues addedValues) {
    return version == FormatVersion.getLatest()
        ? Codecs.forType(type)
        : (Codec<T>)
            CODECS.computeIfAbsent(new Key(type, version, addedValues), FrozenSchemas::createCodec);
  }

  private static Codec<?> createCodec(Key key) {
    String name = key.type().getSimpleName();
    if (key.version() >= FormatVersion.FIRST_ROLLING) {
      return Codecs.forEarlierSchema(
          key.type(), readSchema(name, key.version()), key.addedValues());
    }
    // Version 3 has the layout of version 2.
    return Codecs.forStoredSchema(
        key.type(),
        readSchema(NAMES_UP_TO_VERSION_3.getOrDefault(name, name), Math.min(key.version(), 2)));
  }

  private static String readSchema(String name, int version) {
    var schemas = new Properties();
    try (InputStream input =
        FrozenSchemas.class.getResourceAsStream("version-" + version + "-schemas.properties")) {
      schemas.load(input);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    String schema = schemas.getProperty(name);
    if (schema == null) {
      throw new IllegalStateException("formatVersion=" + version + " has no " + name);
    }
    return schema;
  }
}
