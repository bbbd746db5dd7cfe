package io.weir.http;

import static java.util.Objects.requireNonNull;

import io.weir.api.store.ObjectStore;
import io.weir.coordinator.membership.ClusterIdentity;
import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.job.Savepoint;
import io.weir.store.ObjectStores;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Names and opens the stores that hold savepoints. */
public final class SavepointLocations {
  /** The directories of a cluster's store whose objects the cluster deletes or interprets. */
  private static final List<String> MANAGED_DIRECTORIES =
      List.of("coordinator", "jobs", "restores", "savepoint-references");

  private SavepointLocations() {}

  /** Returns a new location within the cluster's store. */
  static String createDefault(String storeLocation, String jobName, long epochMillis) {
    return appendPath(storeLocation, "savepoints/" + jobName + "-" + epochMillis);
  }

  /** Returns the locations of the complete savepoints at or below {@code location}, sorted. */
  public static List<String> listSavepoints(String location) throws IOException {
    var names = new HashSet<String>();
    try (ObjectStore store = ObjectStores.openStore(location)) {
      store.scanObjects(
          "",
          object -> {
            if (SavepointSeries.isRequiredObject(object.name())) {
              names.add(object.name());
            }
          });
    }
    return names.stream()
        .filter(name -> ("/" + name).endsWith("/" + Savepoint.JOB_ID))
        .map(name -> name.substring(0, name.length() - Savepoint.JOB_ID.length()))
        .filter(
            prefix ->
                !SavepointSeries.isScheduled(normalizePath(location) + prefix)
                    || SavepointSeries.isComplete(prefix, names))
        .map(prefix -> appendPath(location, prefix.replaceFirst("/$", "")))
        .sorted()
        .toList();
  }

  static String appendPath(String location, String path) {
    return ObjectStores.findDirectory(location)
        .map(directory -> directory.toAbsolutePath().resolve(path).toString())
        .orElseGet(() -> location.replaceFirst("/*(\\?|$)", "/" + path + "$1"));
  }

  /** Compares normalized paths. It resolves no links, since a mount of another job may hang. */
  static boolean isSameLocation(String first, String second) {
    return decodePath(first).equals(decodePath(second)) && getQuery(first).equals(getQuery(second));
  }

  /**
   * Returns the prefix of the objects of {@code location} in the cluster's store, or throws a
   * {@link RefusalException} if it is outside.
   */
  static String getPrefix(String storeLocation, String location) {
    String storePath = decodePath(storeLocation);
    String path = decodePath(location);
    if (!path.startsWith(storePath) || !getQuery(location).equals(getQuery(storeLocation))) {
      throw new RefusalException(
          "a linked or pinned savepoint requires a location below the cluster's store "
              + storePath
              + ", with the same URI parameters");
    }
    return path.substring(storePath.length());
  }

  /**
   * Throws a {@link RefusalException} if {@code location} is in a directory that some cluster
   * manages.
   *
   * @param storeLocation a cluster's store, whose directories may be symbolic links, or null
   */
  public static void checkUnmanaged(String location, @Nullable String storeLocation) {
    try {
      for (String name : MANAGED_DIRECTORIES) {
        if (isInDirectory(location, name, storeLocation)) {
          throw new RefusalException(
              "the savepoint's location is below %s/ in a cluster's store, whose objects that cluster manages: choose another, such as one below savepoints/"
                  .formatted(name));
        }
      }
    } catch (IOException | IllegalArgumentException exception) {
      throw createOpenRefusal(exception);
    }
  }

  private static boolean isInDirectory(String location, String name, @Nullable String storeLocation)
      throws IOException {
    String realPath = resolveLinks(location);
    if (storeLocation != null
        && getQuery(location).equals(getQuery(storeLocation))
        && realPath.startsWith(resolveLinks(normalizePath(storeLocation) + name))) {
      return true;
    }
    String segment = "/" + name + "/";
    for (String path : List.of(normalizePath(location), realPath)) {
      for (int index = path.indexOf(segment);
          index >= 0;
          index = path.indexOf(segment, index + 1)) {
        if (isClusterStore(path.substring(0, index + 1) + getQuery(location))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isClusterStore(String location) {
    try (ObjectStore store = ObjectStores.openStore(location)) {
      return ClusterIdentity.readBytes(store).isPresent();
    } catch (IOException | IllegalArgumentException _) {
      // The parent of a location need not exist or be readable.
      return false;
    }
  }

  /** Like {@link #normalizePath}, with the symbolic links in the existing part resolved. */
  private static String resolveLinks(String location) throws IOException {
    String normalized = normalizePath(location);
    if (ObjectStores.findDirectory(location).isEmpty()) {
      return normalized;
    }
    Path path = Path.of(normalized);
    Path existing = path;
    while (!Files.exists(existing)) {
      existing = requireNonNull(existing.getParent());
    }
    return normalizePath(existing.toRealPath().resolve(existing.relativize(path)).toString());
  }

  /** Returns {@code location} without its query, and with one trailing slash. */
  private static String normalizePath(String location) {
    return ObjectStores.findDirectory(location)
        .map(directory -> directory.toAbsolutePath().normalize().toString())
        .orElseGet(() -> location.replaceFirst("\\?.*", ""))
        .replaceFirst("/*$", "/");
  }

  /** Like {@link #normalizePath}, with the characters that a URI's object names have. */
  private static String decodePath(String location) {
    try {
      String path = normalizePath(location);
      if (ObjectStores.findDirectory(location).isPresent()) {
        return path;
      }
      URI uri = URI.create(path);
      return uri.getScheme() + "://" + uri.getAuthority() + uri.getPath();
    } catch (IllegalArgumentException exception) {
      throw createOpenRefusal(exception);
    }
  }

  private static String getQuery(String location) {
    return ObjectStores.findDirectory(location).isPresent()
        ? ""
        : location.replaceFirst("[^?]*", "");
  }

  /** A location that cannot be opened causes a {@link RefusalException}. */
  static ObjectStore openLocation(String location, boolean create) {
    try {
      Optional<Path> directory = ObjectStores.findDirectory(location);
      if (directory.isPresent() && !directory.get().isAbsolute()) {
        throw new IllegalArgumentException("the path " + location + " is not absolute");
      }
      if (directory.isPresent() && create) {
        Files.createDirectories(directory.get());
      } else if (directory.isPresent() && !Files.isDirectory(directory.get())) {
        throw new IllegalArgumentException(location + " is no directory on the leader's machine");
      }
      return ObjectStores.openStore(location);
    } catch (IOException | IllegalArgumentException exception) {
      throw createOpenRefusal(exception);
    }
  }

  private static RefusalException createOpenRefusal(Exception cause) {
    return new RefusalException(
        "cannot open the savepoint's location: "
            + (cause instanceof IOException ? cause : cause.getMessage()));
  }
}
