package io.weir.state.checkpoint;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.api.transport.LogTransportProvider;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.Blob;
import io.weir.state.CheckpointPart;
import io.weir.state.KeyedSnapshot;
import io.weir.state.TaskSnapshot;
import io.weir.state.cache.BoundedExecutor;
import io.weir.state.cache.ReadLimit;
import io.weir.state.cache.ThrottledStore;
import io.weir.state.file.FileCaches;
import io.weir.state.file.StateFiles;
import io.weir.state.keyed.BulkLoader;
import io.weir.state.keyed.StateResources;
import io.weir.state.keyed.StoreLoader;
import io.weir.state.memory.NativeMemory;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A job's checkpoint objects and keyed stores on one worker. */
public final class CheckpointStorage implements JobStorage {
  private static final int COMPACTION_THREAD_COUNT = 2;

  /** A restore reads the blobs of such a small object with its index, instead of one by one. */
  private static final int MAX_PREFETCHED_BYTES = 128 * 1024;

  /** Covers a small region, and bounds the heap of a worker that reads every object's index. */
  private static final int MAX_PREFETCHED_OBJECT_COUNT = 4;

  private final String jobId;
  private final ObjectStore store;
  private final ThrottledStore taskStore;
  private final StateResources resources;
  private final SpillFiles spillFiles;
  private final BlobReadAhead blobReadAhead;
  private final Collection<LogTransportProvider> logProviders;

  /** A collection holds a hash of every state file, and can outlast several attempts. */
  private final Object collectionLock = new Object();

  private volatile boolean usesCheckpointLog;

  public CheckpointStorage(
      String jobId,
      ObjectStore store,
      FileCaches caches,
      NativeMemory memory,
      SpillReserve spillReserve,
      Scheduler scheduler,
      Collection<LogTransportProvider> logProviders) {
    this.logProviders = logProviders;
    this.jobId = jobId;
    this.store = store;
    this.taskStore = new ThrottledStore(store);
    this.resources =
        new StateResources(
            new StateFiles(taskStore, jobId, caches),
            memory,
            scheduler,
            new BoundedExecutor(scheduler, COMPACTION_THREAD_COUNT),
            caches.deltaExecutor,
            bytes -> new StoredBlob(this, bytes, true),
            new AtomicInteger());
    this.blobReadAhead = new BlobReadAhead(taskStore, jobId, caches.blobs);
    this.spillFiles = new SpillFiles(caches.disk, spillReserve);
  }

  @Override
  public Blob createBlob(byte[] bytes) {
    return new StoredBlob(this, bytes, false);
  }

  @Override
  public boolean isSpillBlocked() {
    return spillFiles.requiresPause();
  }

  @Override
  public StoreLoader createStoreLoader(KeyGroupRange range, String taskName) {
    return new StoreLoader(resources, range, taskName);
  }

  @Override
  public BulkLoader createBulkLoader(long checkpointId, KeyGroupRange range, String taskName) {
    return new BulkLoader(
        resources, range, StoreLayout.getStateFilePrefix(checkpointId) + taskName + "-");
  }

  @Override
  public long writeCheckpoint(long checkpointId, int objectIndex, List<TaskSnapshot> snapshots)
      throws IOException {
    return new CheckpointObject(checkpointId, objectIndex, snapshots).storeObject(store, jobId);
  }

  @Override
  public CheckpointOverflow planOverflow(
      long checkpointId, List<TaskSnapshot> snapshots, CheckpointOverflow.Limits limits) {
    return new CheckpointOverflow(
        store, resources.scheduler(), jobId, checkpointId, snapshots, limits);
  }

  @Override
  public CheckpointLogWriter openLogWriter(
      JobSpec job,
      int objectIndex,
      int workerCount,
      ReferenceVerifier baseVerifier,
      long bufferMemoryBytes) {
    usesCheckpointLog = true;
    var tracker = new ReferenceTracker(baseVerifier, jobId);
    resources.files().setAnnouncer(tracker::announceFiles);
    return new CheckpointLogWriter(
        this,
        CheckpointLogs.openLog(logProviders, job),
        resources.scheduler(),
        jobId,
        objectIndex,
        tracker,
        CheckpointLogWriter.Limits.divideMemory(bufferMemoryBytes, workerCount));
  }

  @Override
  public CheckpointLogTrimmer openLogTrimmer(JobSpec job) {
    return new CheckpointLogTrimmer(CheckpointLogs.openLog(logProviders, job));
  }

  @Override
  public CheckpointPart createPart(
      long checkpointId, int objectIndex, List<TaskSnapshot> snapshots) {
    return new CheckpointObject(checkpointId, objectIndex, snapshots);
  }

  @Override
  public List<Long> writeParts(long checkpointId, int objectIndex, List<byte[]> parts)
      throws IOException {
    var object = new MergedObject(checkpointId, objectIndex, parts);
    store.putObject(StoreLayout.getCheckpointObject(jobId, checkpointId, objectIndex), object);
    return object.getDisplacements();
  }

  @Override
  public void writeDivertedRecords(String name, byte[] content) throws IOException {
    store.putObject(StoreLayout.getDivertedPrefix(jobId) + name, ObjectContent.wrapBytes(content));
  }

  @Override
  public void putMarker(String objectName) throws IOException {
    store.putObject(objectName, ObjectContent.wrapBytes(new byte[0]));
  }

  @Override
  public boolean hasMarker(String objectName) throws IOException {
    return listMarkers(objectName).contains(objectName);
  }

  @Override
  public List<String> listMarkers(String prefix) throws IOException {
    return store.listObjects(prefix, "").stream().map(ObjectInfo::name).toList();
  }

  @Override
  public List<TaskSnapshot> readCheckpoint(long checkpointId, int objectIndex) throws IOException {
    CheckpointObject.Tail tail =
        CheckpointObject.readTail(
            taskStore,
            StoreLayout.getCheckpointObject(jobId, checkpointId, objectIndex),
            objectIndex < MAX_PREFETCHED_OBJECT_COUNT ? MAX_PREFETCHED_BYTES : 0);
    Function<List<BlobLocation>, Blob> opener =
        locations -> {
          BlobLocation first = locations.getFirst();
          boolean isInObject =
              first.checkpointId() == checkpointId && first.objectIndex() == objectIndex;
          return new StoredBlob(this, locations, isInObject ? tail.findBlob(first) : null);
        };
    return tail.index().tasks().stream()
        .map(
            task -> {
              CheckpointObject.KeyedEntry keyed = task.keyedState();
              return new TaskSnapshot(
                  task.vertexIndex(),
                  task.taskIndex(),
                  task.metadata(),
                  IntStream.range(0, task.blobs().size())
                      .mapToObj(
                          index -> opener.apply(task.blobs().subList(index, task.blobs().size())))
                      .toList(),
                  keyed == null
                      ? null
                      : new KeyedSnapshot(
                          keyed.range(),
                          opener.apply(List.of(keyed.manifest())),
                          keyed.deltas().stream().map(List::of).map(opener).toList(),
                          keyed.pendingFiles()));
            })
        .toList();
  }

  @Override
  public void setReadLimit(ReadLimit limit) {
    taskStore.setLimit(limit);
  }

  @Override
  public long getReadBytes() {
    return taskStore.getReadBytes();
  }

  /**
   * A later checkpoint refers only to what this one refers to or announces, and to newer objects.
   */
  @Override
  public void collectGarbage(long committedCheckpointId, int objectCount) throws IOException {
    synchronized (collectionLock) {
      deleteUnreferenced(committedCheckpointId, objectCount);
    }
  }

  @Override
  public void rewriteManifests() {
    resources.manifestGeneration().incrementAndGet();
  }

  @Override
  public ObjectStore getObjectStore() {
    return store;
  }

  private void deleteUnreferenced(long committedCheckpointId, int objectCount) throws IOException {
    var referenced = new ObjectNameSet();
    new CheckpointReferences(store, jobId, committedCheckpointId, objectCount)
        .visitNames(referenced::addName, referenced::addName);
    for (String pinName : StoreLayout.listPins(store, jobId)) {
      addPinnedNames(pinName, referenced);
    }
    try {
      PinnedCheckpoints.visitNames(store, StoreLayout.getJobPrefix(jobId), referenced::addName);
    } catch (PinnedCheckpoints.DamagedCheckpointException damage) {
      deleteInRange(damage.checkpointId + 1, committedCheckpointId, referenced);
      throw damage;
    }
    deleteInRange(0, committedCheckpointId, referenced);
  }

  private void deleteInRange(long firstId, long lastId, ObjectNameSet referenced)
      throws IOException {
    ObjectSweeper.deleteMatching(
        store,
        StoreLayout.getJobPrefix(jobId),
        name ->
            StoreLayout.hasCheckpointId(name)
                && StoreLayout.parseCheckpointId(name) >= firstId
                && StoreLayout.parseCheckpointId(name) <= lastId
                && !referenced.containsName(name));
  }

  /** See {@link BlobReadAhead#readBlob}. */
  byte[] readBlob(List<BlobLocation> locations) throws IOException {
    return blobReadAhead.readBlob(locations);
  }

  /** Returns true if some attempt has had a checkpoint log. */
  boolean usesCheckpointLog() {
    return usesCheckpointLog;
  }

  SpillFiles getSpillFiles() {
    return spillFiles;
  }

  private void addPinnedNames(String pinName, ObjectNameSet names) throws IOException {
    try {
      new CheckpointReferences(
              store,
              jobId,
              StoreLayout.parseCheckpointId(pinName),
              StoreLayout.parseLastNumber(pinName))
          .visitNames(names::addName, _ -> {});
    } catch (NoSuchFileException _) {
      // The checkpoint was collected before its pin was written.
    }
  }
}
