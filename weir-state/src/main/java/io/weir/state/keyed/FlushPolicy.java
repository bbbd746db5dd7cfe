package io.weir.state.keyed;

import io.weir.state.KeyedStore;
import io.weir.state.memory.NativeMemory;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides when a store flushes, and whether its values then leave memory. */
final class FlushPolicy {
  /** A restore replays the log, and a scale-out does so once for each new task. */
  private static final long MIN_LOG_BYTES = 4 * 1024 * 1024;

  private static final int MAX_LOG_LENGTH = 512;

  /** A table is cold if its store has this many times more lookups per byte. */
  private static final int COLD_RATIO = 16;

  /** A flush directly after a drain would slow the tasks that are still closing the same window. */
  private static final int MAX_DEFERRED_SNAPSHOT_COUNT = 32;

  private final NamespaceDirectory directory;
  private final NativeMemory memory;
  private final long minLogBytes;

  /** Tasks grow at the same pace, so a factor of their own keeps them from all writing at once. */
  private final double stagger;

  private final Set<Namespace> coldNamespaces = new HashSet<>();

  /** Of the largest namespace that is being drained. */
  private @Nullable DrainForecast forecast;

  /** Rises with each snapshot of a drain, and falls more slowly afterwards. */
  private double deferredSnapshotCount;

  private long coldBytes;
  private long reportedBytes;

  FlushPolicy(NamespaceDirectory directory, String taskName) {
    this.directory = directory;
    this.memory = directory.resources.memory();
    this.minLogBytes = Math.min(MIN_LOG_BYTES, memory.getBudgetBytes() / 8);
    this.stagger = 1 + Math.floorMod(taskName.hashCode() * 11, 16) / 16.0;
  }

  /**
   * Finds the cold namespaces: lists, and large tables with few lookups for their size, such as a
   * window that has ended. Runs at each snapshot, before the other methods.
   */
  void classifyNamespaces() {
    double lookupCount =
        directory
            .streamHotNamespaces()
            .mapToDouble(namespace -> namespace.layers.recentLookupCount)
            .sum();
    double minLookupsPerByte = lookupCount / COLD_RATIO / Math.max(1, directory.getMemoryBytes());
    coldNamespaces.clear();
    coldBytes = 0;
    directory
        .streamHotNamespaces()
        .forEach(namespace -> classifyNamespace(namespace, minLookupsPerByte));
    // A dropped namespace is freed with its rollback point.
    reportColdBytes(
        coldBytes
            + directory
                .history
                .streamDroppedNamespaces()
                .mapToLong(namespace -> namespace.layers.getMemoryBytes())
                .sum());
  }

  boolean isFlushDue() {
    // A window that is being drained is about to disappear, so writing it would be wasted.
    updateForecast();
    deferredSnapshotCount =
        Math.clamp(
            deferredSnapshotCount + (forecast == null ? -1 / (stagger * stagger) : 1),
            0,
            MAX_DEFERRED_SNAPSHOT_COUNT);
    if (memory.isUnderPressure()
        && (forecast == null || forecast.exceedsBudget())
        && directory.holdsMemory()
        && (directory.isSignificant(coldBytes) || !isMostlyHot() || shouldEvictHotValues())) {
      return true;
    }
    DeltaLog log = directory.log;
    if (log.getSizeBytes() < minLogBytes && log.getBlobCount() < MAX_LOG_LENGTH) {
      return false;
    }
    int deferral = deferredSnapshotCount == 0 ? 1 : 3;
    return log.getSizeBytes()
            >= deferral * stagger * Math.max(directory.getMemoryBytes(), minLogBytes)
        || log.getBlobCount() >= deferral * MAX_LOG_LENGTH;
  }

  /** Returns the test for the namespaces whose values leave memory with a flush that starts now. */
  Predicate<Namespace> selectEvictions() {
    if (!memory.isUnderPressure()) {
      return _ -> false;
    }
    return shouldEvictHotValues() ? _ -> true : coldNamespaces::contains;
  }

  /** Replaces this store's share of the worker's cold bytes. */
  void reportColdBytes(long byteCount) {
    memory.addColdBytes(byteCount - reportedBytes);
    reportedBytes = byteCount;
  }

  private void updateForecast() {
    Namespace largest =
        directory
            .streamHotNamespaces()
            .filter(namespace -> namespace.layers.drain.hasStarted())
            .max(Comparator.comparingLong(namespace -> namespace.layers.getMemoryBytes()))
            .orElse(null);
    if (largest == null) {
      forecast = null;
    } else if (forecast == null || !largest.equals(forecast.namespace)) {
      forecast = new DrainForecast(largest, memory);
    }
  }

  /** Beyond the budget, this store must not depend on the flushes of others. */
  private boolean shouldEvictHotValues() {
    return isMostlyHot()
        && (!memory.fitsHotTables() || memory.getUsedBytes() > memory.getBudgetBytes());
  }

  private boolean isMostlyHot() {
    return coldBytes < directory.getMemoryBytes() / 4;
  }

  private void classifyNamespace(Namespace namespace, double minLookupsPerByte) {
    Layers layers = namespace.layers;
    long byteCount = layers.getMemoryBytes();
    if (namespace.id.maxListLength() != KeyedStore.NO_LIST
        || layers.drain.hasStarted()
        || (directory.isSignificant(byteCount)
            && layers.recentLookupCount < minLookupsPerByte * byteCount)) {
      coldNamespaces.add(namespace);
      coldBytes += byteCount;
    }
    layers.recentLookupCount /= 2;
  }
}
