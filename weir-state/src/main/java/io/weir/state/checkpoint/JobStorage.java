package io.weir.state.checkpoint;

import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.Blob;
import io.weir.state.CheckpointPart;
import io.weir.state.KeyedSnapshot;
import io.weir.state.TaskSnapshot;
import io.weir.state.cache.ReadLimit;
import io.weir.state.keyed.BulkLoader;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StoreLoader;
import java.io.IOException;
import java.util.List;

/**
 * One job's state on one worker, across attempts. Thread-safe. Methods that throw IOException block
 * and may be retried.
 */
public interface JobStorage {
  /** Wraps {@code bytes} without copying. */
  Blob createBlob(byte[] bytes);

  /** Returns true while too many blobs wait in memory for a checkpoint, since the disk is full. */
  boolean isSpillBlocked();

  /**
   * Opens a store with the entries of {@code snapshots} that lie in {@code range}. It loads the
   * recent changes now and everything else on demand.
   *
   * @param snapshots with disjoint ranges; none for an empty store
   * @param taskName unique within the attempt, and a valid object name segment
   */
  default KeyedStore openKeyedStore(
      KeyGroupRange range, List<KeyedSnapshot> snapshots, String taskName) {
    return createStoreLoader(range, taskName).openStore(snapshots, _ -> {});
  }

  /** Returns a loader that does {@link #openKeyedStore} in steps. Performs no I/O. */
  StoreLoader createStoreLoader(KeyGroupRange range, String taskName);

  /** Starts to build one task's keyed state for a checkpoint. See {@link #openKeyedStore}. */
  BulkLoader createBulkLoader(long checkpointId, KeyGroupRange range, String taskName);

  /**
   * Durably writes one object of a checkpoint. Within an attempt, checkpoints are written in order
   * and none is skipped; a write of an abandoned attempt may still be running.
   *
   * @return the object's size in bytes
   */
  long writeCheckpoint(long checkpointId, int objectIndex, List<TaskSnapshot> snapshots)
      throws IOException;

  /**
   * Prepares the write that must precede {@link #writeCheckpoint} to keep its object small.
   * Performs no I/O.
   */
  CheckpointOverflow planOverflow(
      long checkpointId, List<TaskSnapshot> snapshots, CheckpointOverflow.Limits limits);

  /**
   * Opens one attempt's writer for the checkpoint log of {@code job}. Performs no I/O.
   *
   * @param baseVerifier one for the attempt's base, which has verified nothing
   */
  CheckpointLogWriter openLogWriter(
      JobSpec job,
      int objectIndex,
      int workerCount,
      ReferenceVerifier baseVerifier,
      long bufferMemoryBytes);

  /** Like {@link #openLogWriter}, for the attempt's collector. */
  CheckpointLogTrimmer openLogTrimmer(JobSpec job);

  /** Prepares this worker's share of an object for {@link #writeParts}. */
  CheckpointPart createPart(long checkpointId, int objectIndex, List<TaskSnapshot> snapshots);

  /**
   * Like {@link #writeCheckpoint}, for the parts of several workers.
   *
   * @return for each part, the argument of {@link CheckpointPart#markStored}
   */
  List<Long> writeParts(long checkpointId, int objectIndex, List<byte[]> parts) throws IOException;

  /**
   * Durably writes an object that outlasts the job, with records that a destination has refused.
   */
  void writeDivertedRecords(String name, byte[] content) throws IOException;

  /** Durably writes an empty object. */
  void putMarker(String objectName) throws IOException;

  boolean hasMarker(String objectName) throws IOException;

  List<String> listMarkers(String prefix) throws IOException;

  /** Reads the index of one object. Each call returns new blobs, which load on demand. */
  List<TaskSnapshot> readCheckpoint(long checkpointId, int objectIndex) throws IOException;

  /** Returns the bytes read from the store so far, other than by {@link #collectGarbage}. */
  long getReadBytes();

  /** Limits this worker's reads of state from the store. There is no limit at first. */
  void setReadLimit(ReadLimit limit);

  /** Deletes the job's objects that neither this committed checkpoint nor a later one can need. */
  void collectGarbage(long committedCheckpointId, int objectCount) throws IOException;

  /**
   * Makes the next snapshot of each open keyed store contain a new copy of its manifest, and start
   * a flush that replaces its deltas.
   */
  void rewriteManifests();

  /** Returns the store, without the limit on reads. */
  ObjectStore getObjectStore();
}
