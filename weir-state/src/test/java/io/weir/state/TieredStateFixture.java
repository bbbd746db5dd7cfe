package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.api.store.ObjectInfo;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.keyed.BulkLoader;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.Manifest;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.Entry;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * One worker with one table that exceeds its memory budget. It checks for leaks after each test.
 */
abstract class TieredStateFixture {
  static final long MEMORY_BYTES = 1 << 20;
  static final long AMPLE_CACHE_BYTES = 1 << 26;
  static final int KEY_COUNT = 40_000;
  static final int VALUE_BYTES = 100;
  static final long LIVE_BYTES = KEY_COUNT * (Entry.HEADER_BYTES + 4L + VALUE_BYTES);

  @TempDir Path directory;
  final ManualScheduler scheduler = new ManualScheduler();
  int requestCount;
  long peakMemoryBytes;
  final MemoryStore objects = new MemoryStore(this::recordRequest);
  StateBackend backend;
  JobStorage storage;
  KeyedStore store;
  StateTable table;
  KeyedSnapshot snapshot;
  long checkpointId;

  @AfterEach
  void closeStore() throws IOException {
    store.close();
    scheduler.runActions(Integer.MAX_VALUE);
    assertThat(backend.getUsedMemoryBytes()).isZero();
    assertThat(Files.exists(directory) ? LocalFiles.listCacheFiles(directory) : List.of())
        .isEmpty();
  }

  private void recordRequest() {
    requestCount++;
    peakMemoryBytes = Math.max(peakMemoryBytes, backend.getUsedMemoryBytes());
  }

  /** Commits two versions of each key, none of which is flushed. */
  void writeDeltasOnALargeWorker(int taskCount) throws IOException {
    backend = new StateBackend(objects, directory, 1L << 30, 0, scheduler);
    storage = backend.openJob("job");
    var snapshots = new ArrayList<TaskSnapshot>();
    for (int taskIndex = 0; taskIndex < taskCount; taskIndex++) {
      KeyGroupRange range = KeyGroupRange.getTaskRange(taskIndex, taskCount);
      try (KeyedStore former = storage.openKeyedStore(range, List.of(), "former")) {
        table = former.getTable("values", KeyedStore.NO_LIST);
        for (int index = 0; index < 2 * KEY_COUNT; index++) {
          if (range.containsHash(createKey(index % KEY_COUNT).hash)) {
            writeKey(index % KEY_COUNT, index / KEY_COUNT);
          }
          if (index % 500 == 499) {
            snapshot = former.takeSnapshot(++checkpointId);
          }
        }
        assertThat(Manifest.readFrom(snapshot.manifest().readBytes()).namespaces()).isEmpty();
        snapshots.add(new TaskSnapshot(0, taskIndex, new byte[0], List.of(), snapshot));
      }
    }
    storage.writeCheckpoint(checkpointId, 0, snapshots);
  }

  /** Replaces the worker with one that has an empty disk. */
  void startWorker(long cacheBytes) throws IOException {
    startWorker(MEMORY_BYTES, cacheBytes);
  }

  void startWorker(long memoryBytes, long cacheBytes) throws IOException {
    if (store != null) {
      closeStore();
    }
    backend = new StateBackend(objects, directory, memoryBytes, cacheBytes, scheduler);
    storage = backend.openJob("job");
    store =
        storage.openKeyedStore(
            KeyGroupRange.ALL,
            checkpointId == 0
                ? List.of()
                : storage.readCheckpoint(checkpointId, 0).stream()
                    .map(TaskSnapshot::keyedState)
                    .toList(),
            "task");
    table = store.getTable("values", KeyedStore.NO_LIST);
  }

  KeyedSnapshot finishSnapshot(BulkLoader loader) throws IOException {
    return new KeyedSnapshot(
        KeyGroupRange.ALL,
        storage.createBlob(loader.finishManifest().toBytes()),
        List.of(),
        List.of());
  }

  /** Starts a worker on keys that are all in one run of the store. */
  void startColdWorker(long cacheBytes) throws IOException {
    startWorker(0);
    try (var loader = storage.createBulkLoader(++checkpointId, KeyGroupRange.ALL, "loader")) {
      loader.enableExpiry("values");
      for (int key = 0; key < KEY_COUNT; key++) {
        loader.writeEntry(
            new Manifest.NamespaceId("values", KeyedStore.NO_LIST, 0),
            createKey(key),
            createValue(key, 0));
        if (key % 5000 == 0) {
          loader.flushTables();
        }
      }
      commitSnapshot(finishSnapshot(loader));
    }
    startWorker(cacheBytes);
  }

  void writeKeys(int version) throws IOException {
    for (int key = 0; key < KEY_COUNT; key++) {
      for (int waitCount = 0;
          store.isOverBudget() || (key % 500 == 0 && waitCount == 0);
          waitCount++) {
        assertThat(waitCount).isLessThan(10);
        writeCheckpoints(1);
      }
      writeKey(key, version);
      assertThat(backend.getUsedMemoryBytes()).isLessThan(MEMORY_BYTES * 3 / 2);
    }
  }

  void writeKey(int key, int version) {
    table.putValue(0, createKey(key), createValue(key, version).getArray(), 0, VALUE_BYTES);
  }

  void writeCheckpoints(int count) throws IOException {
    for (int index = 0; index < count; index++) {
      commitSnapshot(store.takeSnapshot(++checkpointId));
      scheduler.runActions(Integer.MAX_VALUE);
    }
  }

  void commitSnapshot(KeyedSnapshot taken) throws IOException {
    snapshot = taken;
    storage.writeCheckpoint(
        checkpointId, 0, List.of(new TaskSnapshot(0, 0, new byte[0], List.of(), taken)));
    storage.collectGarbage(checkpointId, 1);
  }

  void checkKeys(int version) {
    IntStream.range(0, KEY_COUNT).forEach(key -> checkKey(key, version));
  }

  void checkKey(int key, int version) {
    var value = new ByteWriter();
    assertThat(table.getValue(0, createKey(key), value)).isTrue();
    assertThat(value.toByteArray()).isEqualTo(createValue(key, version).toByteArray());
  }

  List<ObjectInfo> listFiles() throws IOException {
    return objects.listObjects(StoreLayout.getJobPrefix("job") + "files/", "");
  }

  /** The key is also the expiry time, if the table has expiry. */
  static ByteWriter createValue(int key, int version) {
    var value = new ByteWriter(VALUE_BYTES);
    value.writeLong(key);
    value.writeInt(version);
    value.setPosition(VALUE_BYTES);
    return value;
  }

  static StateKey createKey(int key) {
    var bytes = new byte[Integer.BYTES];
    Bytes.putInt(bytes, 0, key);
    return new StateKey().wrapRange(new SplittableRandom(key).nextLong(), bytes, 0, bytes.length);
  }
}
