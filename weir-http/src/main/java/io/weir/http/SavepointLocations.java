package io.weir.http;

import io.weir.api.store.ObjectStore;
import io.weir.coordinator.leader.RefusalException;
import io.weir.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Names and opens the stores that hold savepoints. */
final class SavepointLocations {
  private SavepointLocations() {}

  /** Returns a new location within the cluster's store. */
  static String createDefault(String storeLocation, String jobName, long epochMillis) {
    String name = "savepoints/" + jobName + "-" + epochMillis;
    return ObjectStores.findDirectory(storeLocation)
        .map(directory -> directory.toAbsolutePath().resolve(name).toString())
        .orElseGet(() -> storeLocation.replaceFirst("/*(\\?|$)", "/" + name + "$1"));
  }

  /**
   * Returns the prefix of the objects of {@code location} in the cluster's store, or throws a
   * {@link RefusalException} if it is outside.
   */
  static String getPrefix(String storeLocation, String location) {
    String storePath = normalizePath(storeLocation);
    String path = normalizePath(location);
    if (!path.startsWith(storePath) || !getQuery(location).equals(getQuery(storeLocation))) {
      throw new RefusalException(
          "a linked or pinned savepoint requires a location below the cluster's store "
              + storePath
              + ", with the same URI parameters");
    }
    return path.substring(storePath.length());
  }

  /** Returns {@code location} without its query, and with one trailing slash. */
  private static String normalizePath(String location) {
    return ObjectStores.findDirectory(location)
        .map(directory -> directory.toAbsolutePath().normalize().toString())
        .orElseGet(() -> location.replaceFirst("\\?.*", ""))
        .replaceFirst("/*$", "/");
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
      throw new RefusalException(
          "cannot open the savepoint's location: "
              + (exception instanceof IOException ? exception : exception.getMessage()));
    }
  }
}
