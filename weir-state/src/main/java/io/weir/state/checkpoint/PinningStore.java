package io.weir.state.checkpoint;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.api.store.ScanningStore;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.job.SavepointLink;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.checkpoint.PinnedCheckpoints.PinnedCheckpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A savepoint that consists of {@link PinnedCheckpoints} in the cluster's store. To its readers, it
 * looks like one with copies. Writing it takes no time or memory per state file.
 */
public final class PinningStore implements ScanningStore {
  private final ObjectStore savepoint;
  private final ObjectStore cluster;
  private final String savepointPrefix;
  private final List<PinnedCheckpoint> checkpoints;

  /** {@code savepoint} holds the objects of {@code cluster} under {@code savepointPrefix}. */
  public PinningStore(ObjectStore savepoint, ObjectStore cluster, String savepointPrefix)
      throws IOException {
    this.savepoint = savepoint;
    this.cluster = cluster;
    this.savepointPrefix = savepointPrefix;
    checkpoints =
        new CopyOnWriteArrayList<>(PinnedCheckpoints.readFrom(savepoint, "").checkpoints());
  }

  /** Like {@link #copyObject}, but lets {@code target} copy within the server or file system. */
  public static void copyResolved(
      ObjectStore source, ObjectInfo object, ObjectStore target, String name) throws IOException {
    if (!(source instanceof PinningStore pinning)) {
      target.copyObject(source, object, name);
      return;
    }
    String storedName = pinning.findStoredName(object.name());
    if (storedName != null) {
      target.copyObject(pinning.cluster, new ObjectInfo(storedName, object.sizeBytes()), name);
    } else {
      target.copyObject(pinning.savepoint, object, name);
    }
  }

  /** Adds a checkpoint that has a pin in the cluster's store, as the region {@code regionId}. */
  public void addCheckpoint(String regionId, String jobId, long checkpointId, int objectCount)
      throws IOException {
    checkpoints.add(
        new PinnedCheckpoint(
            regionId, jobId, checkpointId, objectCount, SavepointLink.readFrom(cluster, jobId)));
  }

  /** The savepoint's description is its last object, and needs the files to be protected. */
  @Override
  public void putObject(String name, ObjectContent content) throws IOException {
    if (name.equals(Savepoint.JOB_ID) && !checkpoints.isEmpty()) {
      protectFiles();
    }
    savepoint.putObject(name, content);
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    return savepoint.putIfAbsent(name, content);
  }

  @Override
  public byte[] readObject(String name) throws IOException {
    String storedName = findStoredName(name);
    return storedName == null ? savepoint.readObject(name) : cluster.readObject(storedName);
  }

  @Override
  public void readRange(String name, long offset, ByteBuffer target) throws IOException {
    String storedName = findStoredName(name);
    if (storedName == null) {
      savepoint.readRange(name, offset, target);
    } else {
      cluster.readRange(storedName, offset, target);
    }
  }

  /** Includes the objects of the jobs' other checkpoints. */
  @Override
  public void scanObjects(String prefix, String startAfter, ObjectVisitor visitor)
      throws IOException {
    ObjectVisitor filter =
        object -> {
          if (object.name().compareTo(startAfter) > 0) {
            visitor.visitObject(object);
          }
        };
    savepoint.scanObjects(prefix, filter);
    for (PinnedCheckpoint checkpoint : checkpoints) {
      String regionPrefix = StoreLayout.getJobPrefix(checkpoint.regionId());
      if (prefix.startsWith(regionPrefix)) {
        scanCheckpoint(checkpoint, prefix.substring(regionPrefix.length()), filter);
      } else if (regionPrefix.startsWith(prefix)) {
        scanCheckpoint(checkpoint, "", filter);
      }
    }
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    savepoint.deleteObjects(names);
  }

  /** Leaves both stores open. */
  @Override
  public void close() {}

  private @Nullable String findStoredName(String name) {
    for (PinnedCheckpoint checkpoint : checkpoints) {
      String storedName = checkpoint.findStoredName(name);
      if (storedName != null) {
        return storedName;
      }
    }
    return null;
  }

  private void scanCheckpoint(
      PinnedCheckpoint checkpoint, String relativePrefix, ObjectVisitor visitor)
      throws IOException {
    String regionPrefix = StoreLayout.getJobPrefix(checkpoint.regionId());
    for (String storedPrefix : checkpoint.listStoredPrefixes()) {
      cluster.scanObjects(
          storedPrefix + relativePrefix,
          object -> {
            String name = regionPrefix + object.name().substring(storedPrefix.length());
            if (object.name().equals(checkpoint.findStoredName(name))) {
              visitor.visitObject(new ObjectInfo(name, object.sizeBytes()));
            }
          });
    }
  }

  /**
   * A cancellation or a new leader deletes the checkpoint's pin before any file is deleted, and the
   * deletion reads the references in between. So a pin that outlasts the write of the reference
   * proves that the files are safe. Weir never deletes the files of a linked savepoint.
   */
  private void protectFiles() throws IOException {
    var pinned = new PinnedCheckpoints(List.copyOf(checkpoints));
    pinned.writeTo(savepoint);
    if (!PinnedCheckpoints.readFrom(cluster, savepointPrefix).equals(pinned)) {
      throw abortSavepoint("the cluster's store lacks the savepoint at prefix=" + savepointPrefix);
    }
    for (PinnedCheckpoint checkpoint : checkpoints) {
      String jobPrefix = StoreLayout.getJobPrefix(checkpoint.jobId());
      String formattedId = StoreLayout.formatId(checkpoint.checkpointId());
      PinnedCheckpoints.putReference(
          cluster, jobPrefix, savepointPrefix, checkpoint.checkpointId());
      if (cluster
          .listObjects(StoreLayout.getPinPrefix(checkpoint.jobId()) + formattedId, "")
          .isEmpty()) {
        throw abortSavepoint(
            "a cancellation or a change of leader released the checkpoint under " + jobPrefix);
      }
      long objectCount =
          cluster
              .listObjects(StoreLayout.getCheckpointPrefix(checkpoint.jobId()) + formattedId, "")
              .stream()
              .filter(
                  object -> StoreLayout.parseLastNumber(object.name()) < checkpoint.objectCount())
              .count();
      if (objectCount < checkpoint.objectCount()) {
        throw abortSavepoint("the store has only objectCount=" + objectCount + " of " + checkpoint);
      }
    }
  }

  private IOException abortSavepoint(String reason) throws IOException {
    savepoint.deleteObjects(List.of(PinnedCheckpoints.OBJECT_NAME));
    return new IOException(reason);
  }
}
