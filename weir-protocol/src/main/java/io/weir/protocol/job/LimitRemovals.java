package io.weir.protocol.job;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * The publication limits that a job had removed when its savepoint was taken. A checkpoint does not
 * show a removal that followed it. The savepoint and each job that starts from it have a copy.
 *
 * @param markerNames values of {@link StoreLayout#getClaimObject} and {@link
 *     StoreLayout#getConfirmationObject}
 */
public record LimitRemovals(List<String> markerNames) {
  /** Reads those of a job, or of a savepoint if {@code jobId} is {@link Savepoint#JOB_ID}. */
  public static LimitRemovals readFrom(ObjectStore store, String jobId) throws IOException {
    try {
      return StoredFormat.decodeValue(
          LimitRemovals.class, store.readObject(StoreLayout.getLimitRemovalsObject(jobId)));
    } catch (NoSuchFileException _) {
      return new LimitRemovals(List.of());
    }
  }

  /** Writes no object if {@code markerNames} is empty. */
  public void writeTo(ObjectStore store, String jobId) throws IOException {
    if (!markerNames.isEmpty()) {
      store.putObject(
          StoreLayout.getLimitRemovalsObject(jobId),
          ObjectContent.wrapBytes(StoredFormat.encodeValue(LimitRemovals.class, this)));
    }
  }
}
