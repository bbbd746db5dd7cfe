package io.weir.state.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.state.memory.NativeMemory;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One store's tables and namespaces, and which of them changed in the current interval. */
final class NamespaceDirectory implements AutoCloseable {
  private static final long LARGE_BYTES = 64 * 1024;
  private static final long MIN_EXCESS_LIMIT_BYTES = 1024 * 1024;

  final StateResources resources;
  final DeltaLog log;
  final RollbackHistory history = new RollbackHistory();
  final ReadContext reads = new ReadContext();
  final Expiry expiry = new Expiry();
  private final Map<String, NamespaceTable> tables = new TreeMap<>();
  private final Set<Namespace> changed = new LinkedHashSet<>();

  /** Includes all that have a memory table or are being drained, so a snapshot skips the others. */
  private final Set<Namespace> hot = new LinkedHashSet<>();

  /** The namespaces that have a buffer of appends, and the capacity of those buffers. */
  private final Set<Namespace> appending = new LinkedHashSet<>();

  private long appendBufferBytes;

  /** What this interval has added to the tables while the worker was over its budget. */
  private long excessBytes;

  private Runnable spillAction = () -> {};
  private int epoch = 1;

  /** The interval in which the drain of a large namespace last ended. */
  private int drainEpoch;

  NamespaceDirectory(StateResources resources) {
    this.resources = resources;
    this.log = new DeltaLog(resources);
  }

  NamespaceTable openTable(String name, int maxListLength) {
    return tables.computeIfAbsent(name, _ -> new NamespaceTable(name, maxListLength, this));
  }

  NamespaceTable openTable(Manifest.NamespaceId id) {
    return openTable(id.table(), id.maxListLength());
  }

  Namespace openNamespace(Manifest.NamespaceId id) {
    Namespace namespace = openTable(id).openNamespace(id.namespace());
    hot.add(namespace);
    return namespace;
  }

  boolean containsNamespace(Namespace namespace) {
    return namespace.equals(openTable(namespace.id).namespaces.get(namespace.id.namespace()));
  }

  List<Namespace> listNamespaces() {
    return tables.values().stream().flatMap(table -> table.namespaces.values().stream()).toList();
  }

  /** Includes the dropped namespaces that a rollback can return. */
  List<Namespace> listRetainedNamespaces() {
    return Stream.concat(listNamespaces().stream(), history.streamDroppedNamespaces()).toList();
  }

  long getMemoryBytes() {
    return streamHotNamespaces().mapToLong(namespace -> namespace.layers.getMemoryBytes()).sum();
  }

  Stream<Namespace> streamHotNamespaces() {
    return hot.stream();
  }

  /** Returns true if evicting the tables would matter to the worker. */
  boolean holdsMemory() {
    return isSignificant(getMemoryBytes());
  }

  /** The stores for which this is false together hold at most half of the budget. */
  boolean isSignificant(long memoryBytes) {
    int storeCount = resources.memory().getHeapBudget().getStoreCount();
    return memoryBytes > resources.memory().getBudgetBytes() / Math.max(256, 2 * storeCount);
  }

  void setSpillAction(Runnable action) {
    spillAction = action;
  }

  /** Accounts for an entry that a write has allocated. */
  void addEntryBytes(int byteCount) {
    if (resources.memory().getUsedBytes() > resources.memory().getBudgetBytes()) {
      excessBytes += byteCount;
    }
  }

  /** Precedes a write. A task can pause only between calls, and one call may write any amount. */
  void spillIfWriterCannotPause() {
    if (mustSpill()) {
      spillAction.run();
      excessBytes = 0;
    }
  }

  boolean mustSpill() {
    NativeMemory memory = resources.memory();
    return excessBytes > MIN_EXCESS_LIMIT_BYTES
        && excessBytes > memory.getBudgetBytes() / 32 / memory.getHeapBudget().getStoreCount();
  }

  /** Logs the changes of the namespaces that no cursor reads, and returns those namespaces. */
  List<Namespace> prepareSpill() {
    discardHistory();
    List<Namespace> spilled = changed.stream().filter(namespace -> !namespace.hasCursor()).toList();
    spilled.forEach(Namespace::writeChangesEarly);
    log.trimBuffer();
    return spilled;
  }

  /** Accounts for the growth of a buffer. Beyond the store's share, all buffers go to the log. */
  void addAppendBufferBytes(Namespace namespace, int byteCount) {
    appending.add(namespace);
    appendBufferBytes += byteCount;
    if (appendBufferBytes > resources.memory().getHeapBudget().getWriteBufferBytes()) {
      appending.forEach(Namespace::releaseAppendBuffer);
      log.trimBuffer();
      forgetAppendBuffers();
    }
  }

  /** Returns true if {@code byteCount} outweighs the fixed cost of a blob. */
  boolean isLarge(long byteCount) {
    return byteCount >= Math.min(LARGE_BYTES, resources.memory().getBudgetBytes() / 1024);
  }

  boolean hasChanges() {
    return !changed.isEmpty();
  }

  /** Returns true if the drain of a large namespace ended in the previous interval. */
  boolean hasFinishedDrain() {
    return drainEpoch != 0 && drainEpoch == epoch - 1;
  }

  /** Frees all before-images. No rollback succeeds until the next snapshot. */
  void discardHistory() {
    changed.forEach(Namespace::detachUndo);
    history.releasePoints(0);
  }

  /** Returns the number of the current interval, which is never 0. */
  int getEpoch() {
    return epoch;
  }

  /** Returns the point that needs the namespace's before-images, if there is one. */
  @Nullable RollbackPoint registerChange(Namespace namespace) {
    changed.add(namespace);
    hot.add(namespace);
    return history.getLatest();
  }

  void registerDrop(Namespace namespace) {
    if (namespace.layers.drain.hasStarted() && isLarge(namespace.layers.getSizeBytes())) {
      drainEpoch = epoch;
    }
    namespace.markDropped();
    forgetNamespace(namespace);
  }

  /** Must follow the removal of {@code namespace} from its table. */
  void forgetNamespace(Namespace namespace) {
    changed.remove(namespace);
    appending.remove(namespace);
    hot.remove(namespace);
    reads.removeReader(namespace.layers);
  }

  /** Logs the changes of the current interval, and starts the next one. */
  void finishInterval() {
    changed.forEach(Namespace::writeChanges);
    hot.removeIf(
        namespace ->
            namespace.layers.getMemoryBytes() == 0 && !namespace.layers.drain.hasStarted());
    log.finishInterval();
    advanceEpoch();
  }

  /** Reverts the changes since the latest rollback point, and returns that point. */
  RollbackPoint undoInterval() {
    RollbackPoint point = requireNonNull(history.getLatest());
    for (RollbackPoint.NamespaceUndo undo : point.changes.reversed()) {
      Manifest.NamespaceId id = undo.namespace.id;
      NamespaceTable table = openTable(id);
      if (undo.dropped) {
        undo.dropped = false;
        table.namespaces.put(id.namespace(), undo.namespace);
      }
      if (undo.created) {
        table.dropNamespace(id.namespace());
      } else {
        undo.namespace.undoChanges(undo);
        hot.add(undo.namespace);
      }
    }
    point.releaseChanges();
    log.truncateTo(point.logInterval);
    advanceEpoch();
    return point;
  }

  @Override
  public void close() {
    listNamespaces().forEach(namespace -> namespace.layers.releaseTables());
    tables.clear();
    hot.clear();
    log.releaseBlobs();
    history.releasePoints(0);
  }

  private void forgetAppendBuffers() {
    appending.clear();
    appendBufferBytes = 0;
  }

  private void advanceEpoch() {
    forgetAppendBuffers();
    changed.clear();
    epoch = epoch == Integer.MAX_VALUE ? 1 : epoch + 1;
  }
}
