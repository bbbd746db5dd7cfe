package io.weir.runtime.snapshot;

import io.weir.codec.Codecs;
import io.weir.state.Blob;
import io.weir.state.KeyedSnapshot;
import io.weir.state.SnapshotSections;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Collects a task's metadata as named sections, each a record that refers to blobs by index. The
 * components of those records are part of the stored format.
 */
public final class SnapshotWriter {
  private final long checkpointId;
  private final JobStorage storage;
  private final Map<String, byte[]> sections = new LinkedHashMap<>();
  private final List<Blob> blobs = new ArrayList<>();

  public SnapshotWriter(long checkpointId, JobStorage storage) {
    this.checkpointId = checkpointId;
    this.storage = storage;
  }

  public long getCheckpointId() {
    return checkpointId;
  }

  public <S extends Record> void putSection(String name, Class<S> type, S section) {
    putEncodedSection(name, Codecs.forType(type).toBytes(section));
  }

  void putEncodedSection(String name, byte[] bytes) {
    sections.put(name, bytes);
  }

  /** Adds a reference to {@code blob} and returns its index. */
  public int addBlob(Blob blob) {
    blob.retainBlob();
    return adoptBlob(blob);
  }

  /** Takes over the caller's reference to {@code blob} and returns its index. */
  public int adoptBlob(Blob blob) {
    blobs.add(blob);
    return blobs.size() - 1;
  }

  /** Adds a copy of a range as a blob and returns its index. */
  public int addCopy(byte[] array, int start, int end) {
    return adoptBlob(storage.createBlob(Arrays.copyOfRange(array, start, end)));
  }

  public TaskSnapshot finishSnapshot(
      int vertexIndex, int taskIndex, @Nullable KeyedSnapshot keyedState) {
    return new TaskSnapshot(
        vertexIndex,
        taskIndex,
        SnapshotSections.encodeSections(sections),
        List.copyOf(blobs),
        keyedState);
  }

  /** Releases the blobs of a snapshot that will not be finished. */
  public void abandonSnapshot() {
    blobs.forEach(Blob::releaseBlob);
  }
}
