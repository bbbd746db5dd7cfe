package io.weir.state.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.SavepointLink;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.SnapshotSections;
import io.weir.state.file.Checksums;
import io.weir.state.file.Run;
import io.weir.state.keyed.Manifest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.UnaryOperator;

/**
 * Writes a checkpoint of one object from the vertices of other checkpoints. It refers to what is
 * under its own prefix, and copies the rest under names with its own id, which no garbage collector
 * deletes before that id has committed. Blocking.
 */
public final class CheckpointAssembler {
  /** Reads one blob of the new object. */
  private interface BlobReader {
    byte[] readBytes() throws IOException;
  }

  private final ObjectStore store;
  private final String jobId;
  private final long checkpointId;
  private final List<CheckpointObject.TaskEntry> tasks = new ArrayList<>();
  private final List<BlobReader> newBlobs = new ArrayList<>();
  private final Map<String, CheckpointObject.Index> indexesByName = new HashMap<>();
  private final ObjectNameSet copiedNames = new ObjectNameSet();
  private long indexOffset = CheckpointObject.HEADER_BYTES;
  private int vertexCount;

  public CheckpointAssembler(ObjectStore store, String jobId, long checkpointId) {
    this.store = store;
    this.jobId = jobId;
    this.checkpointId = checkpointId;
  }

  /**
   * Adds a vertex of the checkpoint {@code base} of the job {@code sourceJobId} as the next one.
   */
  public void addVertex(
      ObjectStore source, String sourceJobId, Deployment.Base base, int vertexIndex)
      throws IOException {
    for (int objectIndex : new TreeSet<>(base.placement().listTaskObjects().get(vertexIndex))) {
      String name = StoreLayout.getCheckpointObject(sourceJobId, base.checkpointId(), objectIndex);
      if (!indexesByName.containsKey(name)) {
        indexesByName.put(name, CheckpointObject.readIndex(source, name));
      }
      for (CheckpointObject.TaskEntry stored : indexesByName.get(name).tasks()) {
        if (stored.vertexIndex() == vertexIndex) {
          CheckpointObject.TaskEntry task =
              sourceJobId.equals(jobId) ? stored : copyTask(source, sourceJobId, stored);
          tasks.add(
              new CheckpointObject.TaskEntry(
                  vertexCount, task.taskIndex(), task.metadata(), task.blobs(), task.keyedState()));
        }
      }
    }
    vertexCount++;
  }

  /** Returns the metadata of each added task. */
  public List<byte[]> listMetadata() {
    return tasks.stream().map(CheckpointObject.TaskEntry::metadata).toList();
  }

  /** Returns true if a task of the added vertex {@code vertexIndex} has stored records. */
  public boolean hasBlobs(int vertexIndex) {
    return tasks.stream()
        .anyMatch(task -> task.vertexIndex() == vertexIndex && !task.blobs().isEmpty());
  }

  /** Returns true if the reorder buffer of an added task holds records. */
  public boolean hasBufferedRecords() {
    return tasks.stream().anyMatch(task -> SnapshotSections.hasBufferedRecords(task.metadata()));
  }

  /**
   * Gives each task of the added source {@code vertexIndex} the offset adjustments of the tasks of
   * {@code copy}, unless the source has equal ones.
   */
  public void inheritOffsetAdjustments(int vertexIndex, CheckpointAssembler copy) {
    var missing = new ArrayList<>(copy.listOffsetAdjustments(0));
    listOffsetAdjustments(vertexIndex)
        .forEach(own -> missing.removeIf(section -> Arrays.equals(section, own)));
    tasks.replaceAll(
        task ->
            task.vertexIndex() != vertexIndex || missing.isEmpty()
                ? task
                : new CheckpointObject.TaskEntry(
                    vertexIndex,
                    task.taskIndex(),
                    SnapshotSections.addInheritedAdjustments(task.metadata(), missing),
                    task.blobs(),
                    task.keyedState()));
  }

  /** Returns true if the reorder buffer or the sorter of an added task holds records. */
  public boolean hasBufferedInput() {
    return SnapshotSections.INPUT_BUFFERS.stream()
        .anyMatch(
            name ->
                tasks.stream()
                    .anyMatch(
                        task ->
                            !SnapshotSections.listBufferBlobs(task.metadata(), name).isEmpty()));
  }

  /** Moves the buffered input of the added vertex {@code vertexIndex} to its first task. */
  public void mergeInputBuffers(int vertexIndex) {
    SnapshotSections.INPUT_BUFFERS.forEach(name -> mergeBuffers(vertexIndex, name));
  }

  private void mergeBuffers(int vertexIndex, String sectionName) {
    var movedBlobs =
        tasks.stream()
            .filter(task -> task.vertexIndex() == vertexIndex && task.taskIndex() > 0)
            .flatMap(
                task ->
                    SnapshotSections.listBufferBlobs(task.metadata(), sectionName).stream()
                        .map(task.blobs()::get))
            .toList();
    tasks.replaceAll(
        task -> {
          if (task.vertexIndex() != vertexIndex) {
            return task;
          }
          var blobs = new ArrayList<>(task.blobs());
          var blobIndexes = new ArrayList<Integer>();
          if (task.taskIndex() == 0) {
            blobIndexes.addAll(SnapshotSections.listBufferBlobs(task.metadata(), sectionName));
            for (var blob : movedBlobs) {
              blobIndexes.add(blobs.size());
              blobs.add(blob);
            }
          }
          return new CheckpointObject.TaskEntry(
              vertexIndex,
              task.taskIndex(),
              SnapshotSections.replaceBufferBlobs(task.metadata(), sectionName, blobIndexes),
              blobs,
              task.keyedState());
        });
  }

  public void writeCheckpoint() throws IOException {
    byte[] index = CheckpointObject.INDEX_CODEC.toBytes(new CheckpointObject.Index(tasks));
    store.putObject(
        StoreLayout.getCheckpointObject(jobId, checkpointId, 0),
        new ObjectContent() {
          @Override
          public long getSizeBytes() {
            return indexOffset + index.length;
          }

          @Override
          public void writeTo(WritableByteChannel channel) throws IOException {
            CheckpointObject.writeHeader(indexOffset, index, channel);
            for (BlobReader blob : newBlobs) {
              CheckpointObject.writeBytes(ByteBuffer.wrap(blob.readBytes()), channel);
            }
            CheckpointObject.writeBytes(ByteBuffer.wrap(index), channel);
          }
        });
  }

  private List<byte[]> listOffsetAdjustments(int vertexIndex) {
    return tasks.stream()
        .filter(task -> task.vertexIndex() == vertexIndex)
        .flatMap(task -> SnapshotSections.listOffsetAdjustments(task.metadata()).stream())
        .toList();
  }

  private CheckpointObject.TaskEntry copyTask(
      ObjectStore source, String sourceJobId, CheckpointObject.TaskEntry task) throws IOException {
    UnaryOperator<BlobLocation> copier =
        blob -> addBlob(blob.length(), blob.checksum(), () -> blob.readBytes(source, sourceJobId));
    CheckpointObject.KeyedEntry keyed = task.keyedState();
    if (keyed != null) {
      BlobLocation stored = keyed.manifest();
      copyFiles(source, sourceJobId, Manifest.readFrom(stored.readBytes(source, sourceJobId)));
      // The manifests of all tasks together can exceed the heap, so each is read again.
      BlobReader reader =
          () ->
              renameFiles(sourceJobId, Manifest.readFrom(stored.readBytes(source, sourceJobId)))
                  .toBytes();
      byte[] manifest = reader.readBytes();
      keyed =
          new CheckpointObject.KeyedEntry(
              keyed.range(),
              addBlob(
                  manifest.length, Checksums.computeChecksum(manifest, 0, manifest.length), reader),
              keyed.deltas().stream().map(copier).toList(),
              List.of());
    }
    return new CheckpointObject.TaskEntry(
        task.vertexIndex(),
        task.taskIndex(),
        task.metadata(),
        task.blobs().stream().map(copier).toList(),
        keyed);
  }

  private BlobLocation addBlob(int length, int checksum, BlobReader reader) {
    newBlobs.add(reader);
    indexOffset += length;
    return new BlobLocation(checkpointId, 0, indexOffset - length, length, checksum);
  }

  private Manifest renameFiles(String sourceJobId, Manifest manifest) {
    var namespaces = new ArrayList<Manifest.NamespaceRuns>();
    for (Manifest.NamespaceRuns namespace : manifest.namespaces()) {
      var runs = new ArrayList<Run>();
      for (Run run : namespace.runs()) {
        runs.add(
            new Run(
                getCopyName(sourceJobId, run.file()),
                run.index(),
                run.dataBytes(),
                run.entryCount(),
                run.meanExpiryTime(),
                run.range(),
                run.drainedThrough()));
      }
      namespaces.add(new Manifest.NamespaceRuns(namespace.id(), runs, namespace.drainedThrough()));
    }
    return new Manifest(namespaces);
  }

  private void copyFiles(ObjectStore source, String sourceJobId, Manifest manifest)
      throws IOException {
    SavepointLink link = SavepointLink.readFrom(source, sourceJobId);
    for (String file : new TreeSet<>(manifest.listFiles())) {
      String copy = StoreLayout.getJobPrefix(jobId) + getCopyName(sourceJobId, file);
      // Tasks share files after a rescaling. The set has only hashes, so the store confirms a copy.
      if (copiedNames.addName(copy) || findObject(store, copy).isEmpty()) {
        String name =
            (link != null && link.containsFile(file)
                    ? link.getJobPrefix()
                    : StoreLayout.getJobPrefix(sourceJobId))
                + file;
        store.copyObject(
            source,
            findObject(source, name).orElseThrow(() -> new NoSuchFileException(name)),
            copy);
      }
    }
  }

  private String getCopyName(String sourceJobId, String file) {
    return StoreLayout.getStateFilePrefix(checkpointId)
        + "copy-"
        + UUID.nameUUIDFromBytes((StoreLayout.getJobPrefix(sourceJobId) + file).getBytes(UTF_8));
  }

  private static Optional<ObjectInfo> findObject(ObjectStore store, String name)
      throws IOException {
    return store.listObjects(name, "").stream()
        .filter(object -> object.name().equals(name))
        .findFirst();
  }
}
