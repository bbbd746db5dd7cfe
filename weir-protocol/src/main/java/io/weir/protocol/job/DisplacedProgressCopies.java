package io.weir.protocol.job;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The objects of {@link StoreLayout#getDisplacedProgressObject} that a savepoint's unpublished
 * output depends on, and that another cluster's store lacks. The savepoint and each job that starts
 * from it have a copy.
 *
 * @param jobIds the jobs whose unpublished output the savepoint may hold
 */
public record DisplacedProgressCopies(List<String> jobIds, Map<String, byte[]> contentByName) {
  /** Reads those of a job, or of a savepoint if {@code jobId} is {@link Savepoint#JOB_ID}. */
  public static DisplacedProgressCopies readFrom(ObjectStore store, String jobId)
      throws IOException {
    try {
      return StoredFormat.decodeValue(
          DisplacedProgressCopies.class,
          store.readObject(StoreLayout.getDisplacedProgressCopiesObject(jobId)));
    } catch (NoSuchFileException _) {
      return new DisplacedProgressCopies(List.of(), Map.of());
    }
  }

  /** Returns those for a savepoint of {@code jobId}. A stored object replaces its earlier copy. */
  public static DisplacedProgressCopies collectObjects(ObjectStore store, String jobId)
      throws IOException {
    DisplacedProgressCopies inherited = readFrom(store, jobId);
    var jobIds = new ArrayList<>(inherited.jobIds);
    jobIds.add(jobId);
    var names = new ArrayList<String>();
    for (String id : jobIds) {
      store.scanObjects(
          StoreLayout.getDisplacedProgressPrefix(id), object -> names.add(object.name()));
    }
    var contentByName = new TreeMap<>(inherited.contentByName);
    for (String name : names) {
      contentByName.put(name, store.readObject(name));
    }
    return new DisplacedProgressCopies(jobIds, contentByName);
  }

  /** Writes no object if {@code jobIds} is empty. */
  public void writeTo(ObjectStore store, String jobId) throws IOException {
    if (!jobIds.isEmpty()) {
      store.putObject(
          StoreLayout.getDisplacedProgressCopiesObject(jobId),
          ObjectContent.wrapBytes(StoredFormat.encodeValue(DisplacedProgressCopies.class, this)));
    }
  }
}
