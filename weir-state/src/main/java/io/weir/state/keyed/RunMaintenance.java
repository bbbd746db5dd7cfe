package io.weir.state.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.protocol.job.KeyGroupRange;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.memory.MemoryTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts one store's flushes and compactions, and installs their results at a snapshot. */
final class RunMaintenance implements AutoCloseable {
  final CurrentManifest manifest;
  final SpilledRuns spills;
  private final NamespaceDirectory directory;
  private final KeyGroupRange range;
  private final String taskName;
  private final FlushPolicy policy;
  private final Set<Namespace> compactionCandidates = new LinkedHashSet<>();
  private @Nullable FlushTask flush;
  private @Nullable Compaction compaction;

  /** The flush covers the log before this interval, except the blobs of {@code skippedOwners}. */
  private long flushedInterval;

  private final Set<DeltaLog.Owner> skippedOwners = new HashSet<>();

  /**
   * The manifest generation at the last flush. A damaged manifest's object may also hold deltas.
   */
  private int flushedGeneration;

  /** Replaces {@code flushedGeneration} once the present flush is installed. */
  private int frozenGeneration;

  RunMaintenance(NamespaceDirectory directory, KeyGroupRange range, String taskName) {
    this.directory = directory;
    this.range = range;
    this.taskName = taskName;
    this.policy = new FlushPolicy(directory, taskName);
    this.manifest = new CurrentManifest(directory.resources);
    this.spills = new SpilledRuns(directory.resources, range);
    this.flushedGeneration = directory.resources.manifestGeneration().get();
  }

  /** Moves the changed tables to local disk in the middle of an interval. Blocks. */
  void spillChanges() {
    spills.spillTables(directory.prepareSpill());
    // A flush may still read the files of a namespace that has been dropped.
    if (flush == null) {
      spills.deleteUnusedFiles(List.of(directory));
    }
  }

  /** Runs between two intervals. Returns true if it has frozen the tables for a flush. */
  boolean advanceTasks(long checkpointId) {
    policy.classifyNamespaces();
    int generation = directory.resources.manifestGeneration().get();
    boolean freezes = flush == null && (policy.isFlushDue() || generation != flushedGeneration);
    if (freezes) {
      frozenGeneration = generation;
      freezeTables(checkpointId);
    } else if (flush != null && flush.isComplete() && allowsInstallation(flush.listStoredFiles())) {
      installFlush(flush);
    }
    advanceCompaction(checkpointId);
    return freezes;
  }

  /** Starts a prepared flush once no rollback can go back beyond its snapshot. */
  void startFlush() {
    if (flush != null && !directory.history.canUndoFreeze()) {
      flush.startFlush();
    }
  }

  /** Follows the release of rollback points. */
  void handleRelease() {
    policy.reportColdBytes();
    startFlush();
  }

  /** Returns true if a snapshot would prepare, start or install a flush that frees memory. */
  boolean canFreeMemory() {
    return flush == null ? directory.hasChanges() && directory.holdsMemory() : !flush.isRunning();
  }

  @Nullable String getStallCause() {
    return flush == null ? null : flush.getStallCause();
  }

  void undoFreeze() {
    directory.listNamespaces().forEach(namespace -> namespace.layers.undoFreeze());
    requireNonNull(flush).abandonFlush();
    flush = null;
  }

  /** Drops the namespaces that have become empty, and finds those with expired values. */
  void scanNamespaces() {
    for (Namespace namespace : directory.listNamespaces()) {
      if (namespace.isEmpty()) {
        directory.openTable(namespace.id).removeNamespace(namespace);
      } else if (Compaction.hasExpiredValues(namespace, directory.expiry)) {
        compactionCandidates.add(namespace);
      }
    }
  }

  List<String> listPendingFiles() {
    return Stream.concat(
            flush == null ? Stream.empty() : flush.getFiles().stream(),
            compaction == null ? Stream.empty() : compaction.getFiles().stream())
        .toList();
  }

  @Override
  public void close() {
    if (flush != null) {
      flush.abandonFlush();
    }
    if (compaction != null) {
      compaction.abandonCompaction();
    }
    policy.setColdBytes(0);
    manifest.releaseFiles(listPendingFiles());
    spills.close();
  }

  private void freezeTables(long checkpointId) {
    directory.log.endMerging();
    Predicate<Namespace> evictions = policy.selectEvictions();
    var inputs = new ArrayList<FlushTask.Input>();
    skippedOwners.clear();
    for (Namespace namespace : directory.listNamespaces()) {
      boolean evicts = evictions.test(namespace);
      if (!evicts && frozenGeneration == flushedGeneration && policy.staysInLog(namespace)) {
        skippedOwners.add(namespace.ownBlobs);
        inputs.add(namespace.layers.skipFlush());
      } else {
        inputs.add(namespace.layers.freezeActive(evicts));
      }
    }
    flush =
        new FlushTask(
            directory.resources, range, getFilePrefix(checkpointId), inputs, directory.expiry);
    flushedInterval = directory.log.getInterval();
  }

  /** Memory must be freed even if no leader verifies the files. */
  private boolean allowsInstallation(List<String> storedFiles) {
    return directory.resources.files().announceFiles(storedFiles)
        || directory.resources.memory().isUnderPressure();
  }

  private void installFlush(FlushTask completed) {
    manifest.replaceManifest(completed.createManifest(), completed.getFiles());
    directory.log.removeFlushedBlobs(flushedInterval, skippedOwners);
    flushedGeneration = frozenGeneration;
    List<Namespace> flushed =
        directory.listRetainedNamespaces().stream()
            .filter(namespace -> namespace.layers.isFlushing())
            .toList();
    var bases = new HashMap<Namespace, MemoryTable>();
    for (Namespace namespace : flushed) {
      MemoryTable base = requireNonNull(completed.getOutputs().get(namespace.id)).base();
      if (base != null && namespace.layers.listAdjacentSpills().isEmpty()) {
        bases.put(namespace, base);
      } else if (base != null) {
        base.releaseTable();
      }
    }
    directory.history.rebaseChanges(bases);
    for (Namespace namespace : flushed) {
      namespace.layers.installFlush(
          requireNonNull(completed.getOutputs().remove(namespace.id)).runs(), bases.get(namespace));
      compactionCandidates.add(namespace);
    }
    // What remains belongs to namespaces that were dropped during the flush.
    completed.abandonFlush();
    flush = null;
    spills.deleteUnusedFiles(List.of(directory));
  }

  /** A flush lists the runs that it started with, so a result is installed only between two. */
  private void advanceCompaction(long checkpointId) {
    Compaction completed = compaction;
    if (completed != null
        && completed.isComplete()
        && flush == null
        && allowsInstallation(completed.listStoredFiles())) {
      manifest.replaceManifest(
          manifest.getManifest().replaceRuns(completed::replaceRuns), completed.getFiles());
      for (Namespace namespace : directory.listRetainedNamespaces()) {
        namespace.layers.setRuns(completed.replaceRuns(namespace.id, namespace.layers.getRuns()));
      }
      compaction = null;
    }
    if (compaction == null && !compactionCandidates.isEmpty()) {
      compactionCandidates.removeIf(namespace -> !directory.containsNamespace(namespace));
      compaction =
          Compaction.startCompaction(
              directory.resources,
              range,
              getFilePrefix(checkpointId) + "c",
              compactionCandidates,
              directory.expiry);
    }
  }

  private String getFilePrefix(long checkpointId) {
    return StoreLayout.getStateFilePrefix(checkpointId) + taskName + "-";
  }
}
