package io.weir.state.checkpoint;

import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.KeyedSnapshot;
import io.weir.state.TaskSnapshot;
import io.weir.state.keyed.Manifest;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks, before a checkpoint object is written, that the same store has the objects to which it is
 * the first to refer. They may have been written to a copy of the store, and the leader verifies
 * only the checkpoint object. One instance serves one object index of one attempt. Blocking.
 */
public final class ReferenceVerifier {
  /** The store answers, and lacks an object that a checkpoint refers to. */
  public static final class MissingObjectException extends IOException {
    private static final long serialVersionUID = 1;

    public final String objectName;

    MissingObjectException(String objectName, long checkpointId) {
      super(
          "this worker's store lacks object=%s of checkpoint=%d, so a worker has written to a copy of the store: give all nodes one store, and add to it the objects under jobs/ that only the other has"
              .formatted(objectName, checkpointId));
      this.objectName = objectName;
    }
  }

  private final ObjectStore store;
  private final String jobId;
  private final Collection<Integer> baseObjectIndexes;

  /** A later checkpoint refers to what this one refers to or announces, and to newer objects. */
  private long verifiedId;

  /** The files that {@link #verifiedId} announces, or null if those of the base are unread. */
  private @Nullable Set<String> announcedFiles;

  /**
   * Creates a verifier for an attempt that starts from {@code baseId}.
   *
   * @param baseObjectIndexes the base's objects with tasks that may have rolled back in place
   */
  public ReferenceVerifier(
      ObjectStore store, String jobId, long baseId, Collection<Integer> baseObjectIndexes) {
    this.store = store;
    this.jobId = jobId;
    this.baseObjectIndexes = baseObjectIndexes;
    verifiedId = baseId;
  }

  /** Verifies the snapshots of a worker that writes its own object, before it writes stripes. */
  public synchronized void verifySnapshots(long checkpointId, List<TaskSnapshot> snapshots)
      throws IOException {
    if (checkpointId <= verifiedId) {
      return;
    }
    var names = new TreeSet<String>();
    var announced = new HashSet<String>();
    for (TaskSnapshot snapshot : snapshots) {
      addUnverifiedBlobs(snapshot, names);
      KeyedSnapshot keyed = snapshot.keyedState();
      if (keyed != null) {
        announced.addAll(keyed.pendingFiles());
        names.addAll(listNewFiles(keyed));
      }
    }
    finishVerification(checkpointId, names, announced);
  }

  /** Verifies the arguments of {@link JobStorage#writeParts}. */
  public synchronized void verifyParts(long checkpointId, int objectIndex, List<byte[]> parts)
      throws IOException {
    if (checkpointId <= verifiedId) {
      return;
    }
    String objectName = StoreLayout.getCheckpointObject(jobId, checkpointId, objectIndex);
    var names = new TreeSet<String>();
    var announced = new HashSet<String>();
    for (byte[] part : parts) {
      for (CheckpointObject.TaskEntry task : CheckpointObject.parseIndex(part).tasks()) {
        addUnverifiedObjects(task.blobs(), names);
        CheckpointObject.KeyedEntry keyed = task.keyedState();
        if (keyed == null) {
          continue;
        }
        announced.addAll(keyed.pendingFiles());
        addUnverifiedObjects(keyed.deltas(), names);
        BlobLocation manifest = keyed.manifest();
        addUnverifiedObjects(List.of(manifest), names);
        if (manifest.getObjectName(jobId).equals(objectName)) {
          int offset = Math.toIntExact(manifest.offset());
          addNewFiles(Arrays.copyOfRange(part, offset, offset + manifest.length()), names);
        } else if (isUnverified(manifest)) {
          addNewFiles(manifest.readBytes(store, jobId), names);
        }
      }
    }
    names.remove(objectName);
    finishVerification(checkpointId, names, announced);
  }

  /**
   * Returns one of {@code objectNames} that {@code store} lacks. Takes one request for all names
   * with the same directory and checkpoint id.
   */
  public static Optional<String> findMissingObject(
      ObjectStore store, Collection<String> objectNames) throws IOException {
    var names = new TreeSet<>(objectNames);
    while (!names.isEmpty()) {
      String name = names.first();
      String prefix = name.substring(0, name.indexOf('-', name.lastIndexOf('/')));
      if (names.higher(name) instanceof String next && next.startsWith(prefix)) {
        store.scanObjects(prefix, object -> names.remove(object.name()));
      } else if (store.hasObject(name)) {
        names.remove(name);
      }
      if (names.contains(name)) {
        return Optional.of(name);
      }
    }
    return Optional.empty();
  }

  synchronized void addUnverifiedBlobs(TaskSnapshot snapshot, Set<String> names) {
    addUnverifiedObjects(
        snapshot
            .streamAllBlobs()
            .map(blob -> ((StoredBlob) blob).getLocation())
            .filter(Objects::nonNull)
            .toList(),
        names);
  }

  synchronized Set<String> listNewFiles(KeyedSnapshot keyed) throws IOException {
    var names = new HashSet<String>();
    BlobLocation manifest = ((StoredBlob) keyed.manifest()).getLocation();
    if (manifest == null || isUnverified(manifest)) {
      addNewFiles(keyed.manifest().readBytes(), names);
    }
    return names;
  }

  private boolean isUnverified(BlobLocation location) {
    return location.checkpointId() > verifiedId;
  }

  private void addUnverifiedObjects(List<BlobLocation> locations, Set<String> names) {
    BlobLocation previous = null;
    for (BlobLocation location : locations) {
      if (isUnverified(location) && (previous == null || !location.followsBlob(previous))) {
        names.add(location.getObjectName(jobId));
      }
      previous = location;
    }
  }

  private void addNewFiles(byte[] manifest, Set<String> names) throws IOException {
    for (String file : Manifest.readFrom(manifest).listFiles()) {
      if (StoreLayout.parseCheckpointId(file) > verifiedId || readAnnouncedFiles().contains(file)) {
        names.add(StoreLayout.getJobPrefix(jobId) + file);
      }
    }
  }

  synchronized Set<String> readAnnouncedFiles() throws IOException {
    if (announcedFiles == null) {
      var files = new HashSet<String>();
      for (int objectIndex : baseObjectIndexes) {
        CheckpointObject.readIndex(
                store, StoreLayout.getCheckpointObject(jobId, verifiedId, objectIndex))
            .tasks()
            .stream()
            .map(CheckpointObject.TaskEntry::keyedState)
            .filter(Objects::nonNull)
            .forEach(keyed -> files.addAll(keyed.pendingFiles()));
      }
      announcedFiles = files;
    }
    return announcedFiles;
  }

  private void finishVerification(long checkpointId, TreeSet<String> names, Set<String> announced)
      throws IOException {
    Optional<String> missingName = findMissingObject(store, names);
    if (missingName.isPresent()) {
      throw new MissingObjectException(missingName.get(), checkpointId);
    }
    verifiedId = checkpointId;
    announcedFiles = announced;
  }
}
