package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.Manifest;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.EntryCursor;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The memory of keyed state is bounded for each worker, whatever the shape of the state. */
final class StateHeapTest extends TieredStateFixture {
  private static final int MIB = 1 << 20;

  private final List<KeyedStore> stores = new ArrayList<>();

  @AfterEach
  void closeStores() {
    stores.forEach(KeyedStore::close);
  }

  @Test
  void logsLargeValuesOneAtATimeAndKeepsNoCopy() throws IOException {
    startWorker(128 * MIB, 0);
    long startBytes = measureHeapBytes();
    for (int key = 0; key < 32; key++) {
      table.putValue(0, createKey(key), new byte[2 * MIB], 0, 2 * MIB);
    }
    assertThat(store.takeSnapshot(1).deltas()).allMatch(blob -> blob.getLength() < 3 * MIB);
    assertThat(measureHeapBytes() - startBytes).isLessThan(16 * MIB);
  }

  @Test
  void sharesOneLimitAmongTheDeltasOfAllStores() throws IOException {
    startWorker(128 * MIB, 0);
    openStores(32);
    long startBytes = measureHeapBytes();
    for (KeyedStore each : stores) {
      for (int key = 0; key < 3000; key++) {
        writeKilobyte(each, 0, key);
      }
      each.takeSnapshot(1);
    }
    assertThat(measureHeapBytes() - startBytes).isLessThan(48 * MIB);
  }

  @Test
  void flushesManySmallStoresWithinTheBudget() throws IOException {
    startWorker(16 * MIB, 0);
    openStores(1000);
    for (int key = 0; key < 30; key++) {
      for (KeyedStore each : stores) {
        for (int waitCount = 0; each.isOverBudget(); waitCount++) {
          assertThat(waitCount).isLessThan(5);
          commitStores();
        }
        writeKilobyte(each, 0, key);
      }
      assertThat(backend.getUsedMemoryBytes()).isLessThan(20 * MIB);
    }
  }

  @Test
  void boundsTheBufferedAppendsOfAllNamespaces() throws IOException {
    startWorker(128 * MIB, 0);
    StateTable lists = store.getTable("lists", 4);
    long startBytes = measureHeapBytes();
    for (int index = 0; index < 300_000; index++) {
      lists.appendElement(index % 2000, createKey(0), new byte[200], 0, 200);
    }
    assertThat(measureHeapBytes() - startBytes).isLessThan(32 * MIB);
    assertThat(store.needsSnapshot()).isTrue();
  }

  @Test
  void scansManyNamespacesSideBySide() throws IOException {
    int namespaceCount = 200;
    int keyCount = 300;
    startWorker(16 * MIB, 1 << 28);
    for (int index = 0; index < namespaceCount * keyCount; index++) {
      writeKilobyte(store, index / keyCount, index % keyCount);
      if (store.isOverBudget()) {
        writeCheckpoints(4);
      }
    }
    long startBytes = measureHeapBytes();
    var cursors = new ArrayList<EntryCursor>();
    for (int namespace = 0; namespace < namespaceCount; namespace++) {
      cursors.add(table.openCursor(namespace, null, namespaceCount));
    }
    assertThat(measureHeapBytes() - startBytes).isLessThan(16 * MIB);
    for (EntryCursor cursor : cursors) {
      int entryCount = 0;
      while (cursor.readEntry() != null) {
        entryCount++;
      }
      assertThat(entryCount).isEqualTo(keyCount);
    }
  }

  @Test
  void spillsTheChangesOfAWriterThatCannotPause() throws IOException {
    startWorker(4 * MIB, AMPLE_CACHE_BYTES);
    for (int key = 0; key < 200_000; key++) {
      writeKey(key, 0);
    }
    for (int key = 1; key < 200_000; key++) {
      table.removeEntry(0, createKey(key));
    }
    assertThat(backend.getUsedMemoryBytes()).isLessThan(16 * MIB);
    writeCheckpoints(1);
    startWorker(4 * MIB, AMPLE_CACHE_BYTES);
    checkKey(0, 0);
    EntryCursor cursor = table.openCursor(0, null);
    assertThat(cursor.readEntry()).isNotNull();
    assertThat(cursor.readEntry()).isNull();
  }

  /** A flush and a compaction hold whole segments, and the index has over 32 bytes for each. */
  @Test
  void storesALongListInSegmentsOfBoundedSize() throws IOException {
    startWorker(16 * MIB, AMPLE_CACHE_BYTES);
    StateTable lists = store.getTable("lists", Integer.MAX_VALUE);
    for (int index = 0; index < 40_000; index++) {
      lists.appendElement(0, createKey(0), new byte[1000], 0, 1000);
      if (store.isOverBudget()) {
        writeCheckpoints(4);
      }
    }
    assertThat(Manifest.readFrom(snapshot.manifest().readBytes()).namespaces().getFirst().runs())
        .isNotEmpty()
        .allMatch(run -> run.dataBytes() / (run.index().length() / 32) < MIB);
    var value = new ByteWriter();
    lists.getValue(0, createKey(0), value);
    assertThat(value.getPosition()).isEqualTo(40_000 * 1002);
  }

  /** A flush writes such a run above an older one, which a compaction may then remove whole. */
  @Test
  void reclaimsAnOldestRunWithoutAMeanExpiryTime() throws IOException {
    startWorker(AMPLE_CACHE_BYTES);
    writeKeys(0);
    writeCheckpoints(8);
    table.enableExpiry();
    store.advanceTime(KEY_COUNT);
    writeCheckpoints(140);
    assertThat(Manifest.readFrom(snapshot.manifest().readBytes()).listFiles()).isEmpty();
  }

  private void openStores(int storeCount) {
    for (int index = 0; index < storeCount; index++) {
      stores.add(storage.openKeyedStore(KeyGroupRange.ALL, List.of(), "task-" + index));
    }
  }

  private void commitStores() {
    checkpointId++;
    stores.forEach(each -> each.takeSnapshot(checkpointId));
    stores.forEach(each -> each.handleCommit(checkpointId));
    scheduler.runActions(Integer.MAX_VALUE);
  }

  private static void writeKilobyte(KeyedStore target, int namespace, int key) {
    target
        .getTable("values", KeyedStore.NO_LIST)
        .putValue(namespace, createKey(key), new byte[1000], 0, 1000);
  }

  private static long measureHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
