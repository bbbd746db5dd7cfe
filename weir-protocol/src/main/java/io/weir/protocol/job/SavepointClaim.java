package io.weir.protocol.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;

/**
 * The exclusive right to write a savepoint to a location. Its owner checks the location after
 * acquiring it. After a write with an unknown outcome, it must not release it.
 */
public record SavepointClaim(ObjectStore location, String owner) {
  public static final String OBJECT_NAME = "claim";

  /** A schedule writes this object before any other, and the location still counts as empty. */
  public static final String SCHEDULE_MARKER_NAME = "scheduled";

  /** Returns false if another owner has the claim. */
  public boolean tryAcquire() throws IOException {
    return location.putIfAbsent(OBJECT_NAME, owner.getBytes(UTF_8)) || isAcquired();
  }

  public boolean isAcquired() throws IOException {
    try {
      return Arrays.equals(location.readObject(OBJECT_NAME), owner.getBytes(UTF_8));
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  public void releaseClaim() throws IOException {
    location.deleteObjects(List.of(OBJECT_NAME));
  }
}
