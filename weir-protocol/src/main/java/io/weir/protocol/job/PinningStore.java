package io.weir.protocol.job;

import static java.util.Objects.requireNonNull;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.PinnedFiles.PinnedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * A savepoint whose state files are {@link PinnedFiles} in the cluster's store. To its writer and
 * its readers, it looks like one with copies.
 */
public final class PinningStore implements ObjectStore {
  private final ObjectStore savepoint;
  private final ObjectStore cluster;
  private final String savepointPrefix;
  private final Map<String, PinnedFile> files = new ConcurrentHashMap<>();

  /** The names, in the cluster's store, of the checkpoint objects that were copied. */
  private final Set<String> copiedNames = ConcurrentHashMap.newKeySet();

  /** {@code savepoint} holds the objects of {@code cluster} under {@code savepointPrefix}. */
  public PinningStore(ObjectStore savepoint, ObjectStore cluster, String savepointPrefix)
      throws IOException {
    this.savepoint = savepoint;
    this.cluster = cluster;
    this.savepointPrefix = savepointPrefix;
    PinnedFiles.readFrom(savepoint, "").files().forEach(file -> files.put(file.name(), file));
  }

  /** Like {@link #copyObject}, but lets {@code target} copy within the server or file system. */
  public static void copyResolved(
      ObjectStore source, ObjectInfo object, ObjectStore target, String name) throws IOException {
    if (!(source instanceof PinningStore pinning)) {
      target.copyObject(source, object, name);
      return;
    }
    PinnedFile file = pinning.files.get(object.name());
    if (file != null) {
      target.copyObject(pinning.cluster, new ObjectInfo(file.storedName(), file.sizeBytes()), name);
    } else {
      target.copyObject(pinning.savepoint, object, name);
    }
  }

  /** Pins a state file, whose {@code source} must be the cluster's store. */
  @Override
  public void copyObject(ObjectStore source, ObjectInfo object, String name) throws IOException {
    if (StoreLayout.findStateFileOwner(object.name()) == null) {
      savepoint.copyObject(source, object, name);
      copiedNames.add(object.name());
    } else {
      files.put(name, new PinnedFile(name, object.name(), object.sizeBytes()));
    }
  }

  /** The savepoint's description is its last object, and needs the files to be protected. */
  @Override
  public void putObject(String name, ObjectContent content) throws IOException {
    if (name.equals(Savepoint.JOB_ID) && !files.isEmpty()) {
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
    PinnedFile file = files.get(name);
    return file == null ? savepoint.readObject(name) : cluster.readObject(file.storedName());
  }

  @Override
  public void readRange(String name, long offset, ByteBuffer target) throws IOException {
    PinnedFile file = files.get(name);
    if (file == null) {
      savepoint.readRange(name, offset, target);
    } else {
      cluster.readRange(file.storedName(), offset, target);
    }
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix, String startAfter) throws IOException {
    Stream<ObjectInfo> pinned =
        files.values().stream()
            .filter(file -> file.name().startsWith(prefix) && file.name().compareTo(startAfter) > 0)
            .map(file -> new ObjectInfo(file.name(), file.sizeBytes()));
    return Stream.concat(savepoint.listObjects(prefix, startAfter).stream(), pinned)
        .sorted(Comparator.comparing(ObjectInfo::name))
        .toList();
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    savepoint.deleteObjects(names);
  }

  /** Leaves both stores open. */
  @Override
  public void close() {}

  /**
   * A cancellation or a new leader deletes the checkpoint's pin before any file is deleted, and the
   * deletion reads the references in between. So a pin that outlasts the write of the reference
   * proves that the files are safe. Weir never deletes the files of a linked savepoint.
   */
  private void protectFiles() throws IOException {
    var pinned = new PinnedFiles(List.copyOf(files.values()));
    pinned.writeTo(savepoint);
    if (!PinnedFiles.readFrom(cluster, savepointPrefix).equals(pinned)) {
      throw abortSavepoint("the cluster's store lacks the savepoint at prefix=" + savepointPrefix);
    }
    var jobPrefixes = new TreeSet<String>();
    for (PinnedFile file : pinned.files()) {
      if (file.storedName().startsWith(StoreLayout.JOBS_PREFIX)) {
        jobPrefixes.add(requireNonNull(StoreLayout.findStateFileOwner(file.storedName())));
      }
    }
    for (String jobPrefix : jobPrefixes) {
      PinnedFiles.putReference(cluster, jobPrefix, savepointPrefix);
      if (!isCheckpointPinned(jobPrefix)) {
        throw abortSavepoint(
            "a cancellation or a change of leader released the checkpoint under " + jobPrefix);
      }
    }
  }

  /** A checkpoint refers to no later one, and the pin of another does not protect its files. */
  private boolean isCheckpointPinned(String jobPrefix) throws IOException {
    long checkpointId =
        copiedNames.stream()
            .filter(name -> name.startsWith(jobPrefix + StoreLayout.CHECKPOINT_PREFIX))
            .mapToLong(StoreLayout::parseCheckpointId)
            .max()
            .orElse(0);
    String pinPrefix = jobPrefix + StoreLayout.PIN_PREFIX + StoreLayout.formatId(checkpointId);
    return !cluster.listObjects(pinPrefix, "").isEmpty();
  }

  private IOException abortSavepoint(String reason) throws IOException {
    savepoint.deleteObjects(List.of(PinnedFiles.OBJECT_NAME));
    return new IOException(reason);
  }
}
