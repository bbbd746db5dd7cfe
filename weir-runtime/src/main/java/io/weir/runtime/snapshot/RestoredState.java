package io.weir.runtime.snapshot;

import io.weir.codec.Codecs;
import io.weir.state.Blob;
import io.weir.state.SnapshotSections;
import io.weir.state.TaskSnapshot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The snapshots that a task starts from: none for a new operator, its own after a rollback, or
 * several after a rescaling.
 */
public final class RestoredState {
  /** One snapshot's section, with the blobs that its indexes refer to. */
  public record Section<S>(S value, List<Blob> blobs) {}

  private final List<TaskSnapshot> snapshots;
  private final boolean rescaled;
  private final Set<String> readNames = new HashSet<>();

  private List<Blob> ownedBlobs = List.of();
  private Map<String, Long> unresetTimes = Map.of();
  private DownstreamWatermarks downstreamWatermarks = DownstreamWatermarks.NONE;

  public RestoredState(List<TaskSnapshot> snapshots, boolean rescaled) {
    this.snapshots = snapshots;
    this.rescaled = rescaled;
  }

  public List<TaskSnapshot> getSnapshots() {
    return snapshots;
  }

  /** Takes over the caller's references to {@code blobs}, which no checkpoint has yet. */
  public void adoptBlobs(List<Blob> blobs) {
    ownedBlobs = blobs;
  }

  /** Call it once the task's operators have retained the blobs that they need. */
  public void releaseOwnedBlobs() {
    ownedBlobs.forEach(Blob::releaseBlob);
    ownedBlobs = List.of();
  }

  /** Returns true if the snapshots may hold other tasks' keys and partitions. */
  public boolean isRescaled() {
    return rescaled;
  }

  /**
   * Returns, by source id, the highest log time among the partitions that no {@code reset-time}
   * lowers, and by {@code SOURCE/PARTITION} the log time of each of them. It is empty unless the
   * attempt applies a reset.
   */
  public Map<String, Long> getUnresetTimes() {
    return unresetTimes;
  }

  public void setUnresetTimes(Map<String, Long> unresetTimes) {
    this.unresetTimes = unresetTimes;
  }

  /** Returns {@link DownstreamWatermarks#NONE} unless the task runs a new process function. */
  public DownstreamWatermarks getDownstreamWatermarks() {
    return downstreamWatermarks;
  }

  public void setDownstreamWatermarks(DownstreamWatermarks downstreamWatermarks) {
    this.downstreamWatermarks = downstreamWatermarks;
  }

  /** Returns the section {@code name} of each snapshot that has it. */
  public <S extends Record> List<Section<S>> readSections(String name, Class<S> type) {
    readNames.add(name);
    var result = new ArrayList<Section<S>>();
    for (TaskSnapshot snapshot : snapshots) {
      byte[] section = SnapshotSections.decodeSections(snapshot.metadata()).get(name);
      if (section != null) {
        result.add(new Section<>(Codecs.forType(type).fromBytes(section), snapshot.blobs()));
      }
    }
    return result;
  }

  /**
   * Copies the sections that nothing has read yet, from the only snapshot to the empty {@code
   * target}. It copies all blobs, so that their indexes stay valid.
   */
  public void copyUnreadSections(SnapshotWriter target) {
    TaskSnapshot snapshot = snapshots.getFirst();
    snapshot.blobs().forEach(target::addBlob);
    SnapshotSections.decodeSections(snapshot.metadata())
        .forEach(
            (name, bytes) -> {
              if (!readNames.contains(name)) {
                target.putEncodedSection(name, bytes);
              }
            });
  }

  /** Returns {@code snapshot} without its keyed state and the section {@code name}. */
  public static TaskSnapshot removeKeyedOperator(TaskSnapshot snapshot, String name) {
    var sections = new LinkedHashMap<>(SnapshotSections.decodeSections(snapshot.metadata()));
    sections.remove(name);
    return new TaskSnapshot(
        snapshot.vertexIndex(),
        snapshot.taskIndex(),
        SnapshotSections.encodeSections(sections),
        snapshot.blobs(),
        null);
  }

  /** Returns a sink's {@code snapshot} without the input that it has not taken yet. */
  public static TaskSnapshot removePendingInput(TaskSnapshot snapshot) {
    var sections = new LinkedHashMap<>(SnapshotSections.decodeSections(snapshot.metadata()));
    sections.remove(SnapshotSections.INPUT_CHANNELS);
    SnapshotSections.INPUT_BUFFERS.forEach(sections::remove);
    return new TaskSnapshot(
        snapshot.vertexIndex(),
        snapshot.taskIndex(),
        SnapshotSections.encodeSections(sections),
        snapshot.blobs(),
        snapshot.keyedState());
  }
}
