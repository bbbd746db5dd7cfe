package io.weir.protocol.job;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * The markers that a job's sinks had written when its savepoint was taken, for events that followed
 * its checkpoint. The savepoint and each job that starts from it have a copy.
 *
 * @param markerNames the names under {@link StoreLayout#getClaimPrefix}
 */
public record SavepointMarkers(List<String> markerNames) {
  /** Reads those of a job, or of a savepoint if {@code jobId} is {@link Savepoint#JOB_ID}. */
  public static SavepointMarkers readFrom(ObjectStore store, String jobId) throws IOException {
    try {
      return StoredFormat.decodeValue(
          SavepointMarkers.class, store.readObject(StoreLayout.getSavepointMarkersObject(jobId)));
    } catch (NoSuchFileException _) {
      return new SavepointMarkers(List.of());
    }
  }

  /** Writes no object if {@code markerNames} is empty. */
  public void writeTo(ObjectStore store, String jobId) throws IOException {
    if (!markerNames.isEmpty()) {
      store.putObject(
          StoreLayout.getSavepointMarkersObject(jobId),
          ObjectContent.wrapBytes(StoredFormat.encodeValue(SavepointMarkers.class, this)));
    }
  }
}
