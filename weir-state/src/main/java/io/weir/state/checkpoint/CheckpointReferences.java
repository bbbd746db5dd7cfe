package io.weir.state.checkpoint;

import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.keyed.Manifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The objects that one checkpoint depends on. */
public record CheckpointReferences(
    ObjectStore store, String jobId, long checkpointId, int objectCount) {
  private static final int MAX_READ_BYTES = 1024 * 1024;

  /** Returns the full names of what a restore may read. */
  public NavigableSet<String> listRequiredNames() throws IOException {
    var names = new TreeSet<String>();
    visitNames(names::add, _ -> {});
    return names;
  }

  /**
   * Reads every object's index and every manifest, and reports full names, some more than once.
   *
   * @param required receives what a restore may read
   * @param announced receives the files that are being written for a later checkpoint
   */
  public void visitNames(Consumer<String> required, Consumer<String> announced) throws IOException {
    String jobPrefix = StoreLayout.getJobPrefix(jobId);
    for (int objectIndex = 0; objectIndex < objectCount; objectIndex++) {
      String name = StoreLayout.getCheckpointObject(jobId, checkpointId, objectIndex);
      required.accept(name);
      var manifests = new ArrayList<BlobLocation>();
      for (CheckpointObject.TaskEntry task : CheckpointObject.readIndex(store, name).tasks()) {
        task.blobs().forEach(blob -> required.accept(blob.getObjectName(jobId)));
        CheckpointObject.KeyedEntry keyed = task.keyedState();
        if (keyed != null) {
          required.accept(keyed.manifest().getObjectName(jobId));
          keyed.deltas().forEach(blob -> required.accept(blob.getObjectName(jobId)));
          keyed.pendingFiles().forEach(file -> announced.accept(jobPrefix + file));
          manifests.add(keyed.manifest());
        }
      }
      visitFiles(manifests, file -> required.accept(jobPrefix + file));
    }
  }

  /** Reads adjacent manifests, such as those of a built savepoint, with one request. */
  private void visitFiles(List<BlobLocation> manifests, Consumer<String> visitor)
      throws IOException {
    for (int start = 0, end; start < manifests.size(); start = end) {
      int byteCount = manifests.get(start).length();
      for (end = start + 1;
          end < manifests.size()
              && byteCount < MAX_READ_BYTES
              && manifests.get(end).followsBlob(manifests.get(end - 1));
          end++) {
        byteCount += manifests.get(end).length();
      }
      for (byte[] bytes :
          BlobLocation.readAdjacentBlobs(store, jobId, manifests.subList(start, end))) {
        Manifest.readFrom(bytes).listFiles().forEach(visitor);
      }
    }
  }
}
