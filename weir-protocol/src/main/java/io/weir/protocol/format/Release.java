package io.weir.protocol.format;

import java.util.Objects;

/**
 * A build of Weir. The workers of an attempt have equal releases, so their frames have no version.
 *
 * @param formatVersion the latest {@link FormatVersion} that it reads and writes
 */
public record Release(String name, int formatVersion) {
  /** That of a node that has not connected, or that a release up to 0.3.0 has stored. */
  public static final Release UNKNOWN = new Release("", 0);

  /** That of this process. Classes outside their JAR have no manifest. */
  public static final Release CURRENT =
      new Release(
          Objects.requireNonNullElse(
              Release.class.getPackage().getImplementationVersion(), "unpackaged"),
          FormatVersion.getLatest());
}
