package io.weir.state.checkpoint;

import io.weir.protocol.job.StoreLayout;
import io.weir.protocol.job.StoreReference;
import io.weir.state.Blob;
import io.weir.state.KeyedSnapshot;
import io.weir.state.TaskSnapshot;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Lists the objects that one worker's checkpoints need or are about to need, until the leader has
 * verified them. With a checkpoint log, only the leader can notice that they are in a copy of the
 * store. One instance serves one attempt, with one checkpoint in flight. Thread-safe.
 */
final class ReferenceTracker {
  private final ReferenceVerifier baseVerifier;
  private final String jobPrefix;
  private final Map<String, Long> unverifiedIdsByName = new TreeMap<>();
  private final Set<String> verifiedNames = new HashSet<>();
  private volatile IdentityHashMap<Blob, Set<String>> filesByManifest = new IdentityHashMap<>();
  private boolean closed;

  /** {@code baseVerifier} must have verified nothing, so that it excludes the base's objects. */
  ReferenceTracker(ReferenceVerifier baseVerifier, String jobId) {
    this.baseVerifier = baseVerifier;
    jobPrefix = StoreLayout.getJobPrefix(jobId);
  }

  /** Must precede the write of {@code snapshots}, after which it would read the store. Blocks. */
  void readManifests(List<TaskSnapshot> snapshots) throws IOException {
    var next = new IdentityHashMap<Blob, Set<String>>();
    for (TaskSnapshot snapshot : snapshots) {
      KeyedSnapshot keyed = snapshot.keyedState();
      if (keyed != null) {
        // The result is cached, and the base is collected after the attempt's first commits.
        var _ = baseVerifier.readAnnouncedFiles();
        Set<String> files = filesByManifest.get(keyed.manifest());
        next.put(keyed.manifest(), files == null ? baseVerifier.listNewFiles(keyed) : files);
      }
    }
    filesByManifest = next;
  }

  /** Announces stored state files, and returns true once a manifest with them delays no commit. */
  synchronized boolean announceFiles(List<String> files) {
    return closed || announceObjects(files.stream().map(file -> jobPrefix + file).toList());
  }

  /**
   * Follows the write of {@code snapshots}, and forgets the objects that no checkpoint can need.
   *
   * @param writerNames what the checkpoint needs besides the objects of its blobs and files
   * @param announcedNames what a later one may need
   */
  synchronized void recordCheckpoint(
      long checkpointId,
      List<TaskSnapshot> snapshots,
      Collection<String> writerNames,
      Collection<String> announcedNames) {
    var names = new HashSet<>(writerNames);
    filesByManifest.values().forEach(names::addAll);
    snapshots.forEach(snapshot -> baseVerifier.addUnverifiedBlobs(snapshot, names));
    names.stream()
        .filter(name -> !verifiedNames.contains(name))
        .forEach(name -> unverifiedIdsByName.merge(name, checkpointId, Math::min));
    // An earlier checkpoint's own object is only announced, unless a blob has its location there.
    announcedNames.stream()
        .filter(name -> !names.contains(name))
        .forEach(unverifiedIdsByName::remove);
    var _ = announceObjects(announcedNames);
    names.addAll(announcedNames);
    for (TaskSnapshot snapshot : snapshots) {
      if (snapshot.keyedState() instanceof KeyedSnapshot keyed) {
        keyed.pendingFiles().forEach(file -> names.add(jobPrefix + file));
      }
    }
    unverifiedIdsByName.keySet().retainAll(names);
    verifiedNames.retainAll(names);
  }

  synchronized List<StoreReference> listUnverified() {
    return unverifiedIdsByName.entrySet().stream()
        .map(entry -> new StoreReference(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Ignores the objects of other workers. */
  synchronized void markVerified(List<String> names) {
    for (String name : names) {
      if (unverifiedIdsByName.remove(name) != null) {
        verifiedNames.add(name);
      }
    }
  }

  synchronized boolean isVerified(String name) {
    return verifiedNames.contains(name);
  }

  /** The keyed stores outlast the attempt, and the next one may have no log. */
  synchronized void closeTracker() {
    closed = true;
  }

  private boolean announceObjects(Collection<String> names) {
    names.stream()
        .filter(name -> !verifiedNames.contains(name))
        .forEach(name -> unverifiedIdsByName.putIfAbsent(name, StoreReference.ANNOUNCED));
    return verifiedNames.containsAll(names);
  }
}
