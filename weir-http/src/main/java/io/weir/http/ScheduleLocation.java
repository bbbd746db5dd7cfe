package io.weir.http;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.format.FormatVersion;
import java.io.IOException;
import java.util.Collection;
import java.util.List;

/**
 * Tells the location that a schedule was given from what takes its place, such as an empty mount
 * point. Only a command creates a location, and marks it with an object. Blocking.
 */
final class ScheduleLocation {
  static final String MARKER_NAME = "savepoint-location";

  private ScheduleLocation() {}

  /**
   * Prepares {@code location} for a command that names it.
   *
   * @param jobIds those of the jobs that already have it, and so forbid its creation
   * @param writeCheck throws if savepoints cannot be written there
   */
  static void prepareLocation(String location, List<String> jobIds, Runnable writeCheck)
      throws IOException {
    try (ObjectStore store = SavepointLocations.openLocation(location, jobIds.isEmpty())) {
      if (!jobIds.isEmpty()) {
        verifyLocation(store, jobIds);
      }
      writeCheck.run();
      if (!hasMarker(store)) {
        writeMarker(store);
      }
    }
  }

  /**
   * A complete savepoint of one of {@code jobIds} restores a marker that has expired, or that
   * release 0.4.0 did not write. Until the upgrade is finalized, so does an unfinished one, since
   * the restart of the leader can have ended the job's first.
   */
  static void verifyLocation(ObjectStore store, List<String> jobIds) throws IOException {
    if (hasMarker(store)) {
      return;
    }
    for (String jobId : jobIds) {
      Collection<Boolean> completions = new SavepointSeries(store, jobId).listSavepoints().values();
      if (FormatVersion.isActive(5) ? completions.contains(true) : !completions.isEmpty()) {
        writeMarker(store);
        return;
      }
    }
    throw createRefusal();
  }

  /**
   * Starts a savepoint in a location that has passed {@link #verifyLocation}. If that has been
   * replaced since, it leaves nothing that the next verification would accept.
   */
  static void startSavepoint(SavepointSeries series, long epochMillis) throws IOException {
    series.writeMarker(epochMillis);
    if (!hasMarker(series.store())) {
      series.deleteSavepoint(epochMillis);
      throw createRefusal();
    }
  }

  private static RefusalException createRefusal() {
    return new RefusalException(
        "the savepoint's location lacks object=%s, so it is not the one that was scheduled: mount it on all coordinators, or create that empty object to accept a new volume"
            .formatted(MARKER_NAME));
  }

  /** A location may permit listings and no reads. */
  private static boolean hasMarker(ObjectStore store) throws IOException {
    return store.listObjects(MARKER_NAME, "").stream()
        .anyMatch(object -> object.name().equals(MARKER_NAME));
  }

  private static void writeMarker(ObjectStore store) throws IOException {
    store.putObject(MARKER_NAME, ObjectContent.wrapBytes(new byte[0]));
  }
}
