package io.weir.state.keyed;

import io.weir.state.memory.NativeMemory;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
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
  private static final long DRAIN_DEFERRAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A restore replays lists that are in the log, but reads none that are in runs. */
  private static final long MAX_IDLE_LIST_BYTES = 32 * 1024 * 1024;

  /** The fixed cost of an entry in a flush or a replay, as a number of its bytes. */
  private static final int ENTRY_COST_BYTES = 48;

  private final NamespaceDirectory directory;
  private final NativeMemory memory;
  private final long minLogBytes;

  /** Tasks grow at the same pace, so a factor of their own keeps them from all writing at once. */
  private final double stagger;

  private final Set<Namespace> coldNamespaces = new HashSet<>();

  /** Their own blobs restore them about as quickly as a run, so a flush leaves them in the log. */
  private final Set<Namespace> loggedNamespaces = new HashSet<>();

  /** Of the largest namespace that is being drained. */
  private @Nullable DrainForecast forecast;

  private long deferralEndNanos;
  private long idleListBytes;
  private int loggedBlobCount;

  private long coldBytes;
  private long reportedBytes;

  FlushPolicy(NamespaceDirectory directory, String taskName) {
    this.directory = directory;
    this.memory = directory.resources.memory();
    this.minLogBytes = Math.min(MIN_LOG_BYTES, memory.getBudgetBytes() / 8);
    this.stagger = 1 + Math.floorMod(taskName.hashCode() * 11, 16) / 16.0;
    this.deferralEndNanos = directory.resources.scheduler().getNanoTime();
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
    idleListBytes = 0;
    loggedNamespaces.clear();
    loggedBlobCount = 0;
    directory
        .streamHotNamespaces()
        .forEach(namespace -> classifyNamespace(namespace, minLookupsPerByte));
    reportColdBytes();
  }

  /** A dropped namespace is cold too, until it is freed with its rollback point. */
  void reportColdBytes() {
    setColdBytes(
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
    long nowNanos = directory.resources.scheduler().getNanoTime();
    if (directory.hasFinishedDrain()) {
      deferralEndNanos = nowNanos + (long) (stagger * DRAIN_DEFERRAL_NANOS);
    }
    if (memory.isUnderPressure()
        && (forecast == null || forecast.exceedsBudget())
        && directory.holdsMemory()
        && (directory.isSignificant(coldBytes) || !isMostlyHot() || shouldEvictHotValues())) {
      return true;
    }
    long logBytes = directory.log.getUnpackedBytes();
    long flushCost = directory.streamHotNamespaces().mapToLong(FlushPolicy::estimateCost).sum();
    for (Namespace namespace : loggedNamespaces) {
      logBytes -= namespace.ownBlobs.unpackedBytes;
      flushCost -= estimateCost(namespace);
    }
    int deferral = forecast != null || nowNanos - deferralEndNanos < 0 ? 3 : 1;
    return logBytes >= deferral * stagger * Math.max(flushCost, minLogBytes)
        || idleListBytes >= deferral * stagger * MAX_IDLE_LIST_BYTES
        || directory.log.getBlobCount() - loggedBlobCount >= deferral * MAX_LOG_LENGTH;
  }

  /**
   * Returns true if a flush that starts now need not write {@code namespace}, unless it evicts it.
   */
  boolean staysInLog(Namespace namespace) {
    return loggedNamespaces.contains(namespace);
  }

  /** Returns the test for the namespaces whose values leave memory with a flush that starts now. */
  Predicate<Namespace> selectEvictions() {
    if (!memory.isUnderPressure()) {
      return _ -> false;
    }
    return shouldEvictHotValues() ? _ -> true : coldNamespaces::contains;
  }

  /** Replaces this store's share of the worker's cold bytes. */
  void setColdBytes(long byteCount) {
    memory.addColdBytes(byteCount - reportedBytes);
    reportedBytes = byteCount;
  }

  /** Returns the cost of a flush or a replay of the tables, in bytes. */
  private static long estimateCost(Namespace namespace) {
    return namespace.layers.getMemoryBytes() + ENTRY_COST_BYTES * namespace.layers.getEntryCount();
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
    if (namespace.id.maxListLength() != KeyedStore.NO_LIST
        && layers.recentLookupCount == layers.lookupCountAtSnapshot) {
      idleListBytes += estimateCost(namespace);
    }
    DeltaLog.Owner blobs = namespace.ownBlobs;
    if (namespace.isRestorableAlone()
        && blobs.unpackedBytes <= 3 * estimateCost(namespace)
        && blobs.blobCount <= MAX_LOG_LENGTH / 4
        && loggedBlobCount + blobs.blobCount <= MAX_LOG_LENGTH) {
      loggedNamespaces.add(namespace);
      loggedBlobCount += blobs.blobCount;
    }
    layers.recentLookupCount /= 2;
    layers.lookupCountAtSnapshot = layers.recentLookupCount;
  }
}
