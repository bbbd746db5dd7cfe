package io.weir.state.checkpoint;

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
 * Lists the objects that one worker's checkpoint needs and no committed one has needed. With a
 * checkpoint log, only the leader can notice that they are in a copy of the store. One instance
 * serves one attempt, with one checkpoint in flight.
 */
public final class ReferenceTracker {
  private final ReferenceVerifier baseVerifier;
  private final Map<String, Long> firstIdsByName = new TreeMap<>();
  private IdentityHashMap<Blob, Set<String>> filesByManifest = new IdentityHashMap<>();

  /** {@code baseVerifier} must have verified nothing, so that it excludes the base's objects. */
  public ReferenceTracker(ReferenceVerifier baseVerifier) {
    this.baseVerifier = baseVerifier;
  }

  /** Must precede the write of {@code snapshots}, after which it would read the store. Blocks. */
  public synchronized void readManifests(List<TaskSnapshot> snapshots) throws IOException {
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

  /** Follows the write of {@code snapshots}, which also depends on {@code writerNames}. */
  public synchronized void recordCheckpoint(
      long checkpointId, List<TaskSnapshot> snapshots, Collection<String> writerNames) {
    var names = new HashSet<>(writerNames);
    filesByManifest.values().forEach(names::addAll);
    snapshots.forEach(snapshot -> baseVerifier.addUnverifiedBlobs(snapshot, names));
    firstIdsByName.keySet().retainAll(names);
    names.forEach(name -> firstIdsByName.putIfAbsent(name, checkpointId));
  }

  /** Returns the references of the last recorded checkpoint that follow {@code committedId}. */
  public synchronized List<StoreReference> listReferences(long committedId) {
    return firstIdsByName.entrySet().stream()
        .filter(entry -> entry.getValue() > committedId)
        .map(entry -> new StoreReference(entry.getKey(), entry.getValue()))
        .toList();
  }
}
