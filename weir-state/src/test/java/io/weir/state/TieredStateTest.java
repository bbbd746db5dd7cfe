package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.keyed.BulkLoader;
import io.weir.state.keyed.Manifest;
import io.weir.state.memory.Entry;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What state beyond the memory budget costs in reads and space, and how it survives bad disks. */
final class TieredStateTest {
  private static final long MEMORY_BYTES = 1 << 20;
  private static final long AMPLE_CACHE_BYTES = 1 << 26;
  private static final int KEY_COUNT = 40_000;
  private static final int VALUE_BYTES = 100;
  private static final long LIVE_BYTES = KEY_COUNT * (Entry.HEADER_BYTES + 4L + VALUE_BYTES);

  @TempDir Path directory;
  private final ManualScheduler scheduler = new ManualScheduler();
  private int requestCount;
  private long peakMemoryBytes;
  private final MemoryStore objects = new MemoryStore(this::recordRequest);
  private StateBackend backend;
  private JobStorage storage;
  private KeyedStore store;
  private StateTable table;
  private KeyedSnapshot snapshot;
  private long checkpointId;

  @AfterEach
  void closeStore() throws IOException {
    store.close();
    scheduler.runActions(Integer.MAX_VALUE);
    assertThat(backend.getUsedMemoryBytes()).isZero();
    assertThat(Files.exists(directory) ? LocalFiles.listCacheFiles(directory) : List.of())
        .isEmpty();
  }

  @Test
  void keepsMemoryRunsAndBothDisksBoundedUnderOverwrites() throws IOException {
    startWorker(AMPLE_CACHE_BYTES);
    for (int round = 0; round < 6; round++) {
      writeKeys(round);
      assertThat(measureFileBytes()).isLessThan(3 * LIVE_BYTES);
      assertThat(LocalFiles.measureCacheBytes(directory)).isLessThan(3 * LIVE_BYTES);
      assertThat(readManifest().namespaces().getFirst().runs()).hasSizeLessThan(10);
    }
    checkKeys(5);
    assertThat(storage.getReadBytes()).as("a worker reads its own files locally").isZero();
  }

  @Test
  void evictsANamespaceWithoutLookupsAndKeepsOneWithLookups() throws IOException {
    startWorker(0);
    int keyCount = 2700;
    for (int key = 0; key < keyCount; key++) {
      table.putValue(1, createKey(key), createValue(key, 0).getArray(), 0, VALUE_BYTES);
    }
    for (int key = 0; key < keyCount; key++) {
      writeKey(key, 0);
      checkKey(key, 0);
    }
    assertThat(backend.getMemory().isUnderPressure()).isTrue();

    writeCheckpoints(10);

    assertThat(backend.getMemory().isUnderPressure()).isFalse();
    requestCount = 0;
    IntStream.range(0, keyCount).forEach(key -> checkKey(key, 0));
    assertThat(requestCount).isZero();
    assertThat(table.getValue(1, createKey(0), new ByteWriter())).isTrue();
    assertThat(requestCount).isPositive();
  }

  @Test
  void keepsHotValuesWhileAnotherStoreHoldsColdOnesUnlessOverBudget() throws IOException {
    startWorker(0);
    int keyCount = 2500;
    try (KeyedStore other = storage.openKeyedStore(KeyGroupRange.ALL, List.of(), "other")) {
      for (int key = 0; key < keyCount; key++) {
        other
            .getTable("lists", 1)
            .appendElement(0, createKey(key), new byte[VALUE_BYTES], 0, VALUE_BYTES);
      }
      other.takeSnapshot(1);
      IntStream.range(0, keyCount).forEach(key -> writeKey(key, 0));

      writeCheckpoints(10);

      assertThat(backend.getMemory().isUnderPressure()).isTrue();
      assertThat(listFiles()).isEmpty();
      writeKeys(1);
      checkKeys(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"2500, false", "5000, true"})
  void flushesDuringADrainEarlyOrNotAtAll(int addedCount, boolean flushExpected)
      throws IOException {
    startWorker(0);
    int drainedCount = 2500;
    for (int key = 0; key < drainedCount; key++) {
      table.putValue(1, createKey(key), createValue(key, 0).getArray(), 0, VALUE_BYTES);
    }
    boolean flushed = false;

    for (int key = 0, step = 1; step < 50; step++) {
      for (int count = 0; count < drainedCount / 50; count++) {
        assertThat(table.pollEntry(1, new StateKey(), new ByteReader())).isTrue();
      }
      while (key < step * addedCount / 50) {
        writeKey(key++, 0);
      }
      writeCheckpoints(1);
      if (!flushed && !snapshot.pendingFiles().isEmpty()) {
        flushed = true;
        assertThat(backend.getMemory().isNearlyFull()).isFalse();
      }
    }

    assertThat(flushed).isEqualTo(flushExpected);
    assertThat(flushed || backend.getMemory().isUnderPressure()).isTrue();
  }

  @Test
  void restoresLazilyAndDownloadsEachPartOnce() throws IOException {
    startColdWorker(AMPLE_CACHE_BYTES);
    assertThat(storage.getReadBytes()).isLessThan(LIVE_BYTES / 10);
    checkKeys(0);
    long readBytes = storage.getReadBytes();
    assertThat(readBytes).isLessThan(LIVE_BYTES * 5 / 4);
    checkKeys(0);
    assertThat(storage.getReadBytes()).isEqualTo(readBytes);
  }

  @Test
  void skipsTheBlocksOfAbsentKeys() throws IOException {
    startColdWorker(0);
    for (int round = 0; round < 2; round++) {
      requestCount = 0;
      for (int key = KEY_COUNT; key < KEY_COUNT + 100; key++) {
        assertThat(table.getValue(0, createKey(key), new ByteWriter())).isFalse();
      }
    }
    assertThat(requestCount).isLessThan(20);
  }

  @Test
  void prefetchesABatchOffTheCallersThread() throws IOException {
    startColdWorker(AMPLE_CACHE_BYTES);
    var wakeUpCount = new AtomicInteger();
    store.setReadListener(wakeUpCount::incrementAndGet);
    long[] hashes = IntStream.range(0, 64).mapToLong(key -> createKey(key).hash).toArray();
    int roundCount = 0;
    for (requestCount = 0; !table.prefetchEntries(0, hashes, hashes.length); requestCount = 0) {
      assertThat(requestCount).isZero();
      assertThat(store.isPrefetching()).isTrue();
      scheduler.runActions(Integer.MAX_VALUE);
      assertThat(store.isPrefetching()).isFalse();
      assertThat(wakeUpCount).hasValue(++roundCount);
    }
    assertThat(roundCount).isBetween(1, 3);
    IntStream.range(0, hashes.length).forEach(key -> checkKey(key, 0));
    assertThat(requestCount).isZero();
  }

  @Test
  void prefetchesANamespaceForALaterScan() throws IOException {
    startColdWorker(1 << 30);
    requestCount = 0;
    table.prefetchNamespace(0);
    assertThat(requestCount).isZero();
    assertThat(store.isPrefetching() || store.isReadingAhead()).isFalse();
    scheduler.runActions(Integer.MAX_VALUE);
    requestCount = 0;
    listSortedKeys().forEach(key -> checkKey(key, 0));
    assertThat(requestCount).isZero();
  }

  @Test
  void prefetchesLittleIntoASmallCache() throws IOException {
    startColdWorker(LIVE_BYTES);
    table.prefetchNamespace(0);
    scheduler.runActions(Integer.MAX_VALUE);
    assertThat(storage.getReadBytes()).isLessThan(LIVE_BYTES / 3);
  }

  @Test
  void readsAheadOfLookupsInAscendingOrder() throws IOException {
    startColdWorker(AMPLE_CACHE_BYTES);
    List<Integer> keys = listSortedKeys();
    for (int index = 0; index < KEY_COUNT; index++) {
      requestCount = 0;
      checkKey(keys.get(index), 0);
      assertThat(index < 20 || requestCount == 0).as("lookup %d does not block", index).isTrue();
      scheduler.runActions(store.isReadingAhead() ? Integer.MAX_VALUE : 0);
    }
  }

  @Test
  void answersFromTheStoreWhenTheDiskIsDamagedOrGone() throws IOException {
    startColdWorker(AMPLE_CACHE_BYTES);
    checkKeys(0);
    long readBytes = storage.getReadBytes();
    var random = new Random(1);
    for (int count = 0; count < 20; count++) {
      LocalFiles.damageFile(directory, random);
    }
    checkKeys(0);
    assertThat(storage.getReadBytes()).isGreaterThan(readBytes);

    startWorker(AMPLE_CACHE_BYTES);
    Files.delete(directory);
    checkKeys(0);
  }

  @Test
  void finishesAFlushOnceTheDiskAcceptsWritesAgain() throws IOException {
    startWorker(AMPLE_CACHE_BYTES);
    Files.delete(directory);
    for (int key = 0; !store.isOverBudget(); key++) {
      writeKey(key, 0);
    }
    for (int count = 0; count < 10; count++) {
      store.takeSnapshot(++checkpointId);
      scheduler.runActions(2);
    }
    assertThat(store.isOverBudget()).isTrue();
    Files.createDirectory(directory);
    writeKeys(1);
    checkKeys(1);
  }

  @Test
  void reportsACorruptObjectOfTheStore() throws IOException {
    startColdWorker(AMPLE_CACHE_BYTES);
    for (ObjectInfo file : listFiles()) {
      byte[] bytes = objects.readObject(file.name());
      bytes[0] ^= 1;
      objects.putObject(file.name(), ObjectContent.wrapBytes(bytes));
    }
    assertThatThrownBy(() -> checkKeys(0))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("is corrupt");
  }

  @Test
  void reclaimsExpiredValuesWithoutFurtherWrites() throws IOException {
    startColdWorker(AMPLE_CACHE_BYTES);
    table.enableExpiry();
    long writtenBytes = measureFileBytes();
    store.advanceTime(KEY_COUNT * 3 / 4);
    writeCheckpoints(200);
    assertThat(measureFileBytes()).isLessThan(writtenBytes / 2);
    IntStream.range(KEY_COUNT * 3 / 4 + 1, KEY_COUNT).forEach(key -> checkKey(key, 0));
  }

  @Test
  void keepsValuesThatARollbackNeeds() throws IOException {
    startWorker(AMPLE_CACHE_BYTES);
    table.enableExpiry();
    for (int round = 0; round < 3; round++) {
      for (int key = 0; key < KEY_COUNT; key++) {
        writeKey(key, round);
        if (key % 2000 == 0 || key == KEY_COUNT - 1) {
          writeCheckpoints(1);
          KeyedSnapshot base = snapshot;
          store.advanceTime(Long.MAX_VALUE);
          store.takeSnapshot(++checkpointId);
          scheduler.runActions(Integer.MAX_VALUE);
          assertThat(store.rollBack(base)).isTrue();
        }
      }
    }
    checkKeys(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void restoresDeltasThatExceedTheMemoryBudget(int formerTaskCount) throws IOException {
    writeDeltasOnALargeWorker(formerTaskCount);
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      startWorker(AMPLE_CACHE_BYTES);
      assertThat(Math.max(peakMemoryBytes, backend.getUsedMemoryBytes())).isLessThan(MEMORY_BYTES);
      checkKeys(1);
      writeCheckpoints(1);
    }
    writeCheckpoints(5);
    assertThat(snapshot.deltas()).isEmpty();
    assertThat(LocalFiles.listUncachedFiles(directory)).isEmpty();
    startWorker(AMPLE_CACHE_BYTES);
    checkKeys(1);
  }

  @Test
  void reportsADamagedSpillFileAndRestoresAgain() throws IOException {
    writeDeltasOnALargeWorker(1);
    startWorker(AMPLE_CACHE_BYTES);
    for (Path file : LocalFiles.listUncachedFiles(directory)) {
      Files.write(file, new byte[(int) Files.size(file)]);
    }
    assertThatThrownBy(() -> checkKeys(1))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("cannot read");
    startWorker(AMPLE_CACHE_BYTES);
    checkKeys(1);
  }

  @Test
  void reclaimsDeadRunsThatWereWrittenWithALiveOne() throws IOException {
    startWorker(0);
    int namespaceCount = 6;
    try (var loader = storage.createBulkLoader(++checkpointId, KeyGroupRange.ALL, "loader")) {
      for (int key = 0; key < namespaceCount * KEY_COUNT / 4; key++) {
        loader.writeEntry(
            new Manifest.NamespaceId("values", KeyedStore.NO_LIST, key % namespaceCount),
            createKey(key),
            createValue(key, 0));
      }
      commitSnapshot(finishSnapshot(loader));
    }
    startWorker(0);
    table.removeNamespacesBelow(namespaceCount - 1);
    writeKeys(0);
    assertThat(listFiles())
        .filteredOn(file -> file.name().contains("loader"))
        .singleElement()
        .satisfies(file -> assertThat(file.sizeBytes()).isLessThan(4 << 20));
  }

  private void recordRequest() {
    requestCount++;
    peakMemoryBytes = Math.max(peakMemoryBytes, backend.getUsedMemoryBytes());
  }

  /** Commits two versions of each key, none of which is flushed. */
  private void writeDeltasOnALargeWorker(int taskCount) throws IOException {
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
  private void startWorker(long cacheBytes) throws IOException {
    if (store != null) {
      closeStore();
    }
    backend = new StateBackend(objects, directory, MEMORY_BYTES, cacheBytes, scheduler);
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

  /** Starts a worker on keys that are all in one run of the store. */
  private static List<Integer> listSortedKeys() {
    return IntStream.range(0, KEY_COUNT)
        .boxed()
        .sorted(Comparator.comparingLong(key -> Entry.toOrder(createKey(key).hash)))
        .toList();
  }

  private KeyedSnapshot finishSnapshot(BulkLoader loader) throws IOException {
    return new KeyedSnapshot(
        KeyGroupRange.ALL,
        storage.createBlob(loader.finishManifest().toBytes()),
        List.of(),
        List.of());
  }

  private void startColdWorker(long cacheBytes) throws IOException {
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

  private void writeKeys(int version) throws IOException {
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

  private void writeKey(int key, int version) {
    table.putValue(0, createKey(key), createValue(key, version).getArray(), 0, VALUE_BYTES);
  }

  private void writeCheckpoints(int count) throws IOException {
    for (int index = 0; index < count; index++) {
      commitSnapshot(store.takeSnapshot(++checkpointId));
      scheduler.runActions(Integer.MAX_VALUE);
    }
  }

  private void commitSnapshot(KeyedSnapshot taken) throws IOException {
    snapshot = taken;
    storage.writeCheckpoint(
        checkpointId, 0, List.of(new TaskSnapshot(0, 0, new byte[0], List.of(), taken)));
    storage.collectGarbage(checkpointId, 1);
  }

  private void checkKeys(int version) {
    IntStream.range(0, KEY_COUNT).forEach(key -> checkKey(key, version));
  }

  private void checkKey(int key, int version) {
    var value = new ByteWriter();
    assertThat(table.getValue(0, createKey(key), value)).isTrue();
    assertThat(value.toByteArray()).isEqualTo(createValue(key, version).toByteArray());
  }

  private Manifest readManifest() throws IOException {
    return Manifest.readFrom(
        backend
            .openJob("job")
            .readCheckpoint(checkpointId, 0)
            .getFirst()
            .keyedState()
            .manifest()
            .readBytes());
  }

  private List<ObjectInfo> listFiles() throws IOException {
    return objects.listObjects(StoreLayout.getJobPrefix("job") + "files/", "");
  }

  private long measureFileBytes() throws IOException {
    return listFiles().stream().mapToLong(ObjectInfo::sizeBytes).sum();
  }

  /** The key is also the expiry time, if the table has expiry. */
  private static ByteWriter createValue(int key, int version) {
    var value = new ByteWriter(VALUE_BYTES);
    value.writeLong(key);
    value.writeInt(version);
    value.setPosition(VALUE_BYTES);
    return value;
  }

  private static StateKey createKey(int key) {
    var bytes = new byte[Integer.BYTES];
    Bytes.putInt(bytes, 0, key);
    return new StateKey().wrapRange(new SplittableRandom(key).nextLong(), bytes, 0, bytes.length);
  }
}
