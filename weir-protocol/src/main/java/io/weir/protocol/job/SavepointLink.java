package io.weir.protocol.job;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * Locates the state files of a job that started from a savepoint without copying them. The job
 * reads those files, and never deletes them.
 *
 * @param prefix that of the savepoint in the cluster's store, with a trailing slash
 * @param checkpointId that of the savepoint; the job's own files have higher ids
 */
public record SavepointLink(String prefix, long checkpointId) {
  /** Returns null if the job {@code jobId} has all its files under its own prefix. */
  public static @Nullable SavepointLink readFrom(ObjectStore store, String jobId)
      throws IOException {
    try {
      return StoredFormat.decodeValue(
          SavepointLink.class, store.readObject(StoreLayout.getSavepointLinkObject(jobId)));
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  public void writeTo(ObjectStore store, String jobId) throws IOException {
    store.putObject(
        StoreLayout.getSavepointLinkObject(jobId),
        ObjectContent.wrapBytes(StoredFormat.encodeValue(SavepointLink.class, this)));
  }

  /** Returns true if {@code relativeName}, which follows a job's prefix, is in the savepoint. */
  public boolean containsFile(String relativeName) {
    return relativeName.startsWith(StoreLayout.STATE_FILE_PREFIX)
        && StoreLayout.parseCheckpointId(relativeName) <= checkpointId;
  }

  /** Returns what replaces the job's prefix in the names of the savepoint's files. */
  public String getJobPrefix() {
    return prefix + StoreLayout.getJobPrefix(Savepoint.JOB_ID);
  }
}
