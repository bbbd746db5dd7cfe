package io.weir.state.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.file.StoredKey;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A table's namespaces in ascending order. */
final class NamespaceTable implements StateTable {
  private static final int CACHE_BITS = 7;

  final NavigableMap<Long, Namespace> namespaces = new TreeMap<>();
  private final String name;
  private final int maxListLength;
  private final NamespaceDirectory directory;
  private ByteWriter element = new ByteWriter();

  /** A direct-mapped cache, since records of different inputs alternate between namespaces. */
  private final @Nullable Namespace[] recent = new Namespace[1 << CACHE_BITS];

  NamespaceTable(String name, int maxListLength, NamespaceDirectory directory) {
    this.name = name;
    this.maxListLength = maxListLength;
    this.directory = directory;
  }

  @Override
  public boolean prefetchEntries(long namespace, long[] hashes, int count) {
    Namespace found = lookUpNamespace(namespace);
    return found == null || found.layers.prefetchEntries(hashes, count);
  }

  @Override
  public boolean requestEntries(long namespace, long[] hashes, int count) {
    Namespace found = lookUpNamespace(namespace);
    return found == null || found.layers.requestEntries(hashes, count);
  }

  @Override
  public void prefetchMemory(long namespace, long[] hashes, int count) {
    Namespace found = lookUpNamespace(namespace);
    if (found != null) {
      found.layers.prefetchTables(hashes, count);
    }
  }

  @Override
  public void prefetchNamespace(long namespace) {
    Namespace found = lookUpNamespace(namespace);
    if (found != null) {
      found.layers.prefetchRuns();
    }
  }

  @Override
  public void enableExpiry() {
    directory.expiry.addTable(name);
  }

  @Override
  public long getRemovalTime() {
    return directory.expiry.getRemovalTime(name).orElseThrow();
  }

  @Override
  public boolean getValue(long namespace, StateKey key, ByteWriter value) {
    Namespace found = lookUpNamespace(namespace);
    return found != null && found.layers.getValue(key, value);
  }

  @Override
  public boolean readList(
      long namespace, StateKey key, long time, IntConsumer sizeListener, ByteWriter value) {
    Namespace found = lookUpNamespace(namespace);
    if (found == null) {
      return false;
    }
    LiveElementFilter filter =
        directory.expiry.hasTable(name)
            ? new LiveElementFilter(maxListLength, time, directory.expiry.getCurrentTime())
            : null;
    boolean exists = found.layers.readList(key, filter, sizeListener, value);
    if (filter != null && filter.isRemovalDue()) {
      found.trimList(key, filter.getRetainedBytes());
    }
    return exists;
  }

  @Override
  public void readListBatch(
      long namespace, StateKey key, int skippedCount, int batchBytes, ByteWriter value) {
    Namespace found = lookUpNamespace(namespace);
    if (found != null) {
      found.layers.readListBatch(key, skippedCount, batchBytes, value);
    }
  }

  @Override
  public void putValue(long namespace, StateKey key, byte[] array, int offset, int length) {
    openNamespace(namespace).writeValue(key, Entry.PUT, array, offset, length);
  }

  @Override
  public void mergeValues(long namespace, EntryBatch batch, MergeOperator operator) {
    openNamespace(namespace).mergeValues(batch, operator);
  }

  @Override
  public void appendElement(long namespace, StateKey key, byte[] array, int offset, int length) {
    element.setPosition(0);
    element.writeVarInt(length);
    element.writeBytes(array, offset, length);
    openNamespace(namespace).appendElements(key, element.getArray(), 0, element.getPosition());
    element = ScratchBuffers.recycleBuffer(element);
  }

  @Override
  public void removeEntry(long namespace, StateKey key) {
    Namespace found = lookUpNamespace(namespace);
    if (found != null) {
      found.removeEntry(key);
    }
  }

  @Override
  public void removeNamespacesBelow(long limit) {
    while (!namespaces.isEmpty() && namespaces.firstKey() < limit) {
      removeNamespace(namespaces.firstEntry().getValue());
    }
  }

  @Override
  public EntryCursor openCursor(long namespace, @Nullable StateKey previousKey, int cursorCount) {
    Namespace found = lookUpNamespace(namespace);
    return found == null ? () -> null : found.openCursor(previousKey, cursorCount, false);
  }

  @Override
  public EntryCursor openPartCursor(
      long namespace, @Nullable StateKey previousKey, int cursorCount) {
    Namespace found = lookUpNamespace(namespace);
    return found == null ? () -> null : found.openCursor(previousKey, cursorCount, true);
  }

  @Override
  public void visitKeys(long namespace, Consumer<StateKey> visitor) {
    Namespace found = lookUpNamespace(namespace);
    if (found != null) {
      found.layers.visitKeys(visitor);
    }
  }

  @Override
  public long findNamespace(long minimum) {
    return Objects.requireNonNullElse(namespaces.ceilingKey(minimum), NO_NAMESPACE);
  }

  @Override
  public int getNamespaceCount() {
    return namespaces.size();
  }

  @Override
  public boolean isPolled(long namespace) {
    Namespace found = lookUpNamespace(namespace);
    return found != null && found.layers.drain.hasStarted();
  }

  @Override
  public boolean pollEntry(long namespace, StateKey key, ByteReader value) {
    Namespace found = lookUpNamespace(namespace);
    if (found == null) {
      return false;
    }
    Entry entry = found.pollEntry();
    if (entry == null) {
      removeNamespace(found);
      return false;
    }
    key.wrapRange(entry.key.hash, entry.key.array, entry.key.offset, entry.key.length);
    value.wrapRange(entry.key.array, entry.getValueOffset(), entry.valueLength);
    return true;
  }

  @Override
  public void removeEntriesThrough(long namespace, StoredKey key) {
    requireNonNull(lookUpNamespace(namespace)).removeEntriesThrough(key);
  }

  Namespace openNamespace(long namespace) {
    Namespace found = lookUpNamespace(namespace);
    if (found == null) {
      found = new Namespace(new Manifest.NamespaceId(name, maxListLength, namespace), directory);
      namespaces.put(namespace, found);
      directory.reads.registerTable(name);
    }
    return found;
  }

  /** Removes a namespace and frees its memory, without logging that. */
  void dropNamespace(long namespace) {
    Namespace dropped = detachNamespace(namespace);
    if (dropped != null) {
      dropped.layers.releaseTables();
      directory.forgetNamespace(dropped);
    }
  }

  private @Nullable Namespace detachNamespace(long namespace) {
    recent[computeCacheIndex(namespace)] = null;
    return namespaces.remove(namespace);
  }

  void removeNamespace(Namespace removed) {
    detachNamespace(removed.id.namespace());
    directory.registerDrop(removed);
  }

  private @Nullable Namespace lookUpNamespace(long namespace) {
    int index = computeCacheIndex(namespace);
    Namespace found = recent[index];
    if (found == null || found.id.namespace() != namespace) {
      found = namespaces.get(namespace);
      if (found != null) {
        recent[index] = found;
      }
    }
    return found;
  }

  private static int computeCacheIndex(long namespace) {
    return (int) ((namespace * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - CACHE_BITS));
  }
}
