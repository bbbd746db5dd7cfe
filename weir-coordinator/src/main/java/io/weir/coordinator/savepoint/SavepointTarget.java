package io.weir.coordinator.savepoint;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.job.SavepointClaim;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request's exclusive use of a savepoint's location. Unlike the cluster's store, a location may
 * refuse deletions, and refuse or ignore the condition of a write. Blocking.
 */
final class SavepointTarget {
  private static final Logger LOGGER = LoggerFactory.getLogger(SavepointTarget.class);
  private static final String OCCUPIED_MESSAGE = "the savepoint's location is not empty";
  private static final String PROBE_NAME = "write-probe";
  private static final List<String> IGNORED_NAMES =
      List.of(PROBE_NAME, SavepointClaim.SCHEDULE_MARKER_NAME);

  private final ObjectStore location;
  private final String ownerName = SavepointClaim.OBJECT_NAME + "-" + UUID.randomUUID();

  /** False if the claim object is absent or another owner's. */
  private volatile boolean claimed;

  SavepointTarget(ObjectStore location) {
    this.location = location;
  }

  void checkEmpty() throws IOException {
    checkNoOtherObjects(List.of());
  }

  void checkWritable() throws IOException {
    checkEmpty();
    location.putObject(PROBE_NAME, ObjectContent.wrapBytes(new byte[0]));
    deleteObjects(List.of(PROBE_NAME));
  }

  /**
   * The claim admits exactly one of several concurrent requests. Without it, the listing after the
   * write of each one's own object admits at most one.
   */
  void acquireLocation() throws IOException {
    try {
      claimed = new SavepointClaim(location, ownerName).tryAcquire();
      if (!claimed) {
        throw new RefusalException(OCCUPIED_MESSAGE);
      }
    } catch (IOException exception) {
      LOGGER.info("a conditional write to a savepoint's location failed: {}", exception.toString());
      claimed = hasClaim();
    }
    location.putObject(ownerName, ObjectContent.wrapBytes(new byte[0]));
    try {
      checkNoOtherObjects(listOwnNames());
    } catch (RefusalException refusal) {
      releaseLocation();
      throw refusal;
    }
  }

  /** Must not follow a write with an unknown outcome. */
  void releaseLocation() {
    deleteObjects(listOwnNames());
  }

  /** A write that has failed may have taken effect. */
  private boolean hasClaim() {
    try {
      return new SavepointClaim(location, ownerName).isAcquired();
    } catch (IOException _) {
      return false;
    }
  }

  private List<String> listOwnNames() {
    return claimed ? List.of(ownerName, SavepointClaim.OBJECT_NAME) : List.of(ownerName);
  }

  private void checkNoOtherObjects(List<String> ownNames) throws IOException {
    location.scanObjects(
        "",
        object -> {
          if (!IGNORED_NAMES.contains(object.name()) && !ownNames.contains(object.name())) {
            throw new RefusalException(OCCUPIED_MESSAGE);
          }
        });
  }

  private void deleteObjects(List<String> names) {
    try {
      location.deleteObjects(names);
    } catch (IOException exception) {
      LOGGER.warn(
          "cannot delete names={} in a savepoint's location: {}", names, exception.toString());
    }
  }
}
