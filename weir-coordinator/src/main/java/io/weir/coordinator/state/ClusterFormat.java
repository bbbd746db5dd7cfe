package io.weir.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.store.ObjectStore;
import io.weir.protocol.format.FormatVersion;
import io.weir.protocol.format.Release;
import java.io.IOException;
import java.util.OptionalInt;

/**
 * A cluster's active {@link FormatVersion}. The store has an object for each version that the
 * cluster has reached, so no delayed write can lower it. Blocking.
 */
public final class ClusterFormat {
  private static final String PREFIX = "coordinator/formats/";

  private ClusterFormat() {}

  /** The result is empty until a coordinator of a release after 0.3.0 has started. */
  public static OptionalInt findVersion(ObjectStore store) throws IOException {
    return store.listObjects(PREFIX, "").stream()
        .map(object -> object.name().substring(PREFIX.length()))
        .filter(name -> name.matches("[0-9]{1,3}"))
        .mapToInt(Integer::parseInt)
        .max();
  }

  /**
   * Makes this process write the version of {@code store}, and returns false if it has none. Throws
   * an IllegalStateException if this release does not support it.
   */
  public static boolean adoptVersion(ObjectStore store) throws IOException {
    OptionalInt version = findVersion(store);
    version.ifPresent(FormatVersion::initializeActive);
    return version.isPresent();
  }

  /** Like {@link #adoptVersion} for a running node, with one cheap request. */
  public static void refreshVersion(ObjectStore store) throws IOException {
    int nextVersion = FormatVersion.getActive() + 1;
    if (store.hasObject(PREFIX + nextVersion)) {
      FormatVersion.raiseActive(nextVersion);
    }
  }

  /** Raises the cluster to the version of {@code release}, through each one in between. */
  public static void raiseVersion(ObjectStore store, Release release) throws IOException {
    int latest = release.formatVersion();
    for (int version = findVersion(store).orElse(latest - 1) + 1; version <= latest; version++) {
      var _ = store.putIfAbsent(PREFIX + version, release.name().getBytes(UTF_8));
    }
  }
}
