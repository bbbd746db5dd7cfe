package io.weir.state.keyed;

import io.weir.api.io.ByteWriter;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.KeyedSnapshot;
import io.weir.state.memory.NativeMemory;
import io.weir.state.memory.TransientBytes;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A keyed store whose durable form is a manifest of sorted runs and a log of deltas. When the log
 * has grown too long, or memory is short, a background flush writes new runs and the log starts
 * again.
 */
public final class LayeredStore implements KeyedStore {
  private static final int SCAN_INTERVAL_EPOCHS = 64;
  private static final long SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final NativeMemory memory;
  private final KeyGroupRange range;
  private final NamespaceDirectory directory;
  private final RunMaintenance maintenance;
  private final StoreRestorer restorer;
  private long scanNanos;
  private long snapshotId;
  private boolean closed;

  /** Creates a store that {@link #loadSnapshots} must fill before its use. */
  LayeredStore(StateResources resources, KeyGroupRange range, String taskName) {
    this.memory = resources.memory();
    this.range = range;
    this.scanNanos = resources.scheduler().getNanoTime();
    this.directory = new NamespaceDirectory(resources);
    this.maintenance = new RunMaintenance(directory, range, taskName);
    directory.setSpillAction(maintenance::spillChanges);
    memory.getHeapBudget().addStores(1);
    restorer = new StoreRestorer(directory, range, maintenance.manifest, maintenance.spills);
  }

  /** See {@link StoreRestorer#loadSnapshots}. */
  boolean loadSnapshots(
      List<KeyedSnapshot> snapshots, boolean finishing, LongConsumer workListener) {
    return restorer.loadSnapshots(snapshots, finishing, workListener);
  }

  @Override
  public StateTable getTable(String name, int maxListLength) {
    return directory.openTable(name, maxListLength);
  }

  @Override
  public KeyedSnapshot takeSnapshot(long checkpointId) {
    long nowNanos = directory.resources.scheduler().getNanoTime();
    if (directory.getEpoch() % SCAN_INTERVAL_EPOCHS == 0
        || nowNanos - scanNanos >= SCAN_INTERVAL_NANOS) {
      scanNanos = nowNanos;
      maintenance.scanNamespaces();
    }
    directory.expiry.handleSnapshot();
    directory.finishInterval();
    snapshotId = checkpointId;
    boolean frozeTables = maintenance.advanceTasks(checkpointId);
    var snapshot =
        new KeyedSnapshot(
            range,
            maintenance.manifest.getBlob(),
            directory.log.copyBlobs(),
            maintenance.listPendingFiles());
    // Recovery from a lost worker needs two points. The third serves attempts that run on briefly.
    directory.history.addPoint(
        new RollbackPoint(checkpointId, snapshot, directory.log.getInterval(), frozeTables),
        memory.isUnderPressure() ? 2 : MAX_ROLLBACK_DEPTH);
    maintenance.startFlush();
    return snapshot;
  }

  /** The runs of a flush that has ended since stay valid, since it started before the snapshot. */
  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean rollBack(KeyedSnapshot snapshot) {
    if (!directory.history.containsSnapshot(snapshot)) {
      return false;
    }
    for (RollbackPoint point = directory.undoInterval();
        point.snapshot != snapshot;
        point = directory.undoInterval()) {
      directory.history.removeLatest();
      if (point.frozeTables) {
        maintenance.undoFreeze();
      }
    }
    directory.expiry.handleRollback();
    return true;
  }

  @Override
  public void handleCommit(long checkpointId) {
    directory.history.releasePointsBefore(checkpointId);
    maintenance.handleRelease();
    if (checkpointId >= snapshotId) {
      directory.log.releasePreviousInterval();
    }
  }

  @Override
  public boolean needsSnapshot() {
    return directory.log.isSpilling()
        || (memory.isUnderPressure() && (maintenance.canFreeMemory() || isOverBudget()));
  }

  @Override
  public @Nullable String getStallCause() {
    return maintenance.getStallCause();
  }

  @Override
  public boolean isOverBudget() {
    return directory.log.isIntervalFull()
        || (memory.getUsedBytes() > memory.getBudgetBytes() && directory.holdsMemory());
  }

  @Override
  public void advanceTime(long time) {
    directory.expiry.advanceTime(time);
  }

  @Override
  public boolean isPrefetching() {
    return !directory.reads.prefetches.isEmpty();
  }

  @Override
  public boolean isReadingAhead() {
    return !directory.reads.readAheads.isEmpty();
  }

  @Override
  public void setReadListener(Runnable listener) {
    directory.reads.prefetches.setListener(listener);
    directory.reads.readAheads.setListener(listener);
  }

  @Override
  public @Nullable TransientBytes tryCopyBytes(ByteWriter source) {
    return TransientBytes.tryCopy(memory, source);
  }

  @Override
  public long getSizeBytes() {
    return directory.listNamespaces().stream()
        .mapToLong(namespace -> namespace.layers.getSizeBytes())
        .sum();
  }

  @Override
  public void close() {
    memory.getHeapBudget().addStores(closed ? 0 : -1);
    closed = true;
    restorer.closeParts();
    directory.close();
    maintenance.close();
  }
}
