package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.codec.ValueView;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.keyed.EntryBatch;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.MergeOperator;
import io.weir.state.keyed.StateTable;
import io.weir.state.keyed.StoreLoader;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares keyed stores with a map, across checkpoints, flushes, compactions, damage to the disk
 * cache, drains, garbage collection, rollbacks, preloads, restores and rescalings.
 */
final class KeyedStoreModelTest {
  private static final int MAX_LIST_LENGTH = 3;
  private static final int MAX_MERGED_LENGTH = 6;

  private record EntryId(String table, long namespace, int key) {}

  /** A checkpoint as the stores returned it or were opened from it. */
  private record Checkpoint(
      long checkpointId, List<KeyedSnapshot> snapshots, Map<EntryId, List<Integer>> model) {}

  /** The committed checkpoint, followed by those that a rollback may discard. */
  private final List<Checkpoint> checkpoints = new ArrayList<>();

  private int storeCallCount;
  private final ManualScheduler scheduler = new ManualScheduler();
  private final MemoryStore objects = new MemoryStore(() -> storeCallCount++);
  private final List<KeyedStore> stores = new ArrayList<>();

  /** Those of the next restore. They also preload checkpoints that a rollback discards. */
  private final List<StoreLoader> loaders = new ArrayList<>();

  private Map<EntryId, List<Integer>> model = new HashMap<>();
  private int rollbackCount;
  private JobStorage storage;
  private Random random;
  private long checkpointId;
  private long drainingWindow;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("weir.seedCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesAMap(long seed, @TempDir Path directory) throws IOException {
    random = new Random(seed * 7919);
    var backend =
        new StateBackend(
            objects, directory, 8192 << random.nextInt(8), random.nextInt(4) * 30_000L, scheduler);
    storage = backend.openJob("job");
    createLoaders(1 + random.nextInt(3));
    restoreStores();
    // With few keys, an interval changes most entries of a namespace.
    int keyCount = 1 + random.nextInt(seed % 24 < 16 ? 3000 : 60);
    for (int step = 0; step < 15_000; step++) {
      int choice = random.nextInt(2000);
      if (choice < 12) {
        writeCheckpoint();
      } else if (choice < 24) {
        scheduler.runActions(1 + random.nextInt(4));
      } else if (choice == 24) {
        restoreStores();
      } else if (choice < 29 && !checkpoints.isEmpty()) {
        rollBackStores();
      } else if (choice < 32) {
        LocalFiles.damageFile(directory, random);
      } else if (choice < 200) {
        pollWindow();
      } else {
        accessEntry(random.nextInt(keyCount));
      }
    }
    checkEntries(model);
    assertThat(rollbackCount).isPositive();
    stores.forEach(KeyedStore::close);
    loaders.forEach(StoreLoader::close);
    scheduler.runActions(Integer.MAX_VALUE);
    assertThat(backend.getUsedMemoryBytes()).isZero();
  }

  private void accessEntry(int key) {
    String name = List.of("values", "lists", "windows").get(random.nextInt(3));
    var id =
        new EntryId(
            name, random.nextInt(2) + (name.equals("windows") ? drainingWindow + 1 : 0), key);
    if (random.nextInt(20) == 0) {
      getTable(id).prefetchEntries(id.namespace(), new long[] {createKey(key).hash}, 1);
    }
    checkEntry(id);
    var bytes = new ByteWriter();
    List<Integer> values =
        random.ints(name.equals("lists") ? 1 : random.nextInt(8)).boxed().toList();
    values.forEach(bytes::writeInt);
    if (random.nextInt(8) == 0) {
      getTable(id).removeEntry(id.namespace(), createKey(key));
      model.remove(id);
    } else if (name.equals("lists")) {
      getTable(id)
          .appendElement(id.namespace(), createKey(key), bytes.getArray(), 0, bytes.getPosition());
      var list = new ArrayList<>(model.getOrDefault(id, List.of()));
      list.addAll(values);
      model.put(
          id, List.copyOf(list.subList(Math.max(0, list.size() - MAX_LIST_LENGTH), list.size())));
    } else if (random.nextBoolean()) {
      mergeEntries(id);
    } else {
      getTable(id)
          .putValue(id.namespace(), createKey(key), bytes.getArray(), 0, bytes.getPosition());
      model.put(id, values);
    }
  }

  /**
   * Merges a batch in which keys repeat. A merge adds the numbers of equally long values, replaces
   * a long value, and concatenates others.
   */
  private void mergeEntries(EntryId first) {
    int count = 1 + random.nextInt(6);
    var batch = new EntryBatch(count);
    var bytes = new ByteWriter();
    for (int index = 0; index < count; index++) {
      var id = new EntryId(first.table(), first.namespace(), first.key() ^ random.nextInt(2));
      id = getTable(id).equals(getTable(first)) ? id : first;
      List<Integer> values = random.ints(random.nextInt(5)).boxed().toList();
      int start = bytes.getPosition();
      bytes.writeInt(id.key());
      values.forEach(bytes::writeInt);
      batch.setEntry(
          index, createKey(id.key()).hash, start, start + Integer.BYTES, bytes.getPosition());
      model.merge(
          id,
          values,
          (stored, addition) ->
              stored.size() == addition.size()
                  ? IntStream.range(0, stored.size())
                      .mapToObj(position -> stored.get(position) + addition.get(position))
                      .toList()
                  : stored.size() > MAX_MERGED_LENGTH
                      ? addition
                      : Stream.concat(stored.stream(), addition.stream()).toList());
    }
    batch.startBatch(bytes.getArray(), count);
    getTable(first).mergeValues(first.namespace(), batch, createMergeOperator(batch));
  }

  private static MergeOperator createMergeOperator(EntryBatch batch) {
    return new MergeOperator() {
      @Override
      public void mergeValues(ByteWriter stored, ByteReader addition) {
        if (stored.getPosition() == addition.getRemaining()) {
          byte[] array = stored.getArray();
          for (int offset = 0; offset < stored.getPosition(); offset += Integer.BYTES) {
            Bytes.putInt(array, offset, Bytes.getInt(array, offset) + addition.readInt());
          }
          return;
        }
        if (stored.getPosition() > MAX_MERGED_LENGTH * Integer.BYTES) {
          stored.setPosition(0);
        }
        stored.writeBytes(addition.readBytes(addition.getRemaining()));
      }

      @Override
      public boolean mergeInPlace(ValueView stored, byte[] array, int start) {
        if (stored.getLength() != batch.getValue().getRemaining()) {
          return false;
        }
        for (int offset = 0; offset < stored.getLength(); offset += Integer.BYTES) {
          stored.putInt(offset, stored.getInt(offset) + Bytes.getInt(array, start + offset));
        }
        return true;
      }
    };
  }

  private void checkEntry(EntryId id) {
    var value = new ByteWriter();
    assertThat(
            getTable(id).getValue(id.namespace(), createKey(id.key()), value)
                ? decodeValue(id, value)
                : null)
        .as("%s", id)
        .isEqualTo(model.get(id));
  }

  private void pollWindow() {
    var key = new StateKey();
    var view = new ByteReader();
    for (KeyedStore store : stores) {
      if (store.getTable("windows", KeyedStore.NO_LIST).pollEntry(drainingWindow, key, view)) {
        var value = new ByteWriter();
        value.writeBytes(view.readBytes(view.getRemaining()));
        var id = new EntryId("windows", drainingWindow, Bytes.getInt(key.array, key.offset));
        assertThat(decodeValue(id, value)).as("%s", id).isEqualTo(model.remove(id));
        return;
      }
    }
    assertThat(model.keySet())
        .noneMatch(id -> id.table().equals("windows") && id.namespace() == drainingWindow);
    drainingWindow++;
  }

  private void checkEntries(Map<EntryId, List<Integer>> entries) {
    entries.keySet().stream()
        .filter(id -> !id.table().equals("windows") || id.namespace() > drainingWindow)
        .forEach(this::checkEntry);
  }

  private void writeCheckpoint() throws IOException {
    checkpointId++;
    List<KeyedSnapshot> snapshots =
        stores.stream().map(store -> store.takeSnapshot(checkpointId)).toList();
    storage.writeCheckpoint(
        checkpointId,
        0,
        snapshots.stream()
            .map(snapshot -> new TaskSnapshot(0, 0, new byte[0], List.of(), snapshot))
            .toList());
    checkpoints.add(new Checkpoint(checkpointId, snapshots, Map.copyOf(model)));
    checkpoints.subList(0, Math.max(0, checkpoints.size() - 1 - random.nextInt(5))).clear();
    storage.collectGarbage(checkpoints.getFirst().checkpointId(), 1);
    if (checkpointId % 2 == 0) {
      stores.forEach(store -> store.handleCommit(checkpoints.getFirst().checkpointId()));
    }
    if (random.nextInt(3) == 0) {
      List<KeyedSnapshot> stored = readSnapshots(checkpointId);
      for (int index = 0; index < loaders.size(); index++) {
        loaders.get(index).preloadSnapshots(selectSnapshots(stored, index));
      }
    }
  }

  private List<KeyedSnapshot> readSnapshots(long storedId) throws IOException {
    return storage.readCheckpoint(storedId, 0).stream().map(TaskSnapshot::keyedState).toList();
  }

  private List<KeyedSnapshot> selectSnapshots(List<KeyedSnapshot> checkpoint, int loaderIndex) {
    KeyGroupRange range = KeyGroupRange.getTaskRange(loaderIndex, loaders.size());
    return checkpoint.stream().filter(snapshot -> snapshot.range().overlapsRange(range)).toList();
  }

  private void createLoaders(int parallelism) {
    loaders.clear();
    for (int index = 0; index < parallelism; index++) {
      loaders.add(
          storage.createStoreLoader(
              KeyGroupRange.getTaskRange(index, parallelism), "task-" + index));
    }
  }

  /** Rolls back in place, or restores a checkpoint that the stores no longer reach. */
  private void rollBackStores() throws IOException {
    int depth = random.nextInt(checkpoints.size());
    checkpoints.subList(checkpoints.size() - depth, checkpoints.size()).clear();
    Checkpoint base = checkpoints.getLast();
    int readCount = storeCallCount;
    boolean inPlace = base.snapshots().size() == stores.size();
    for (int index = 0; inPlace && index < stores.size(); index++) {
      inPlace = stores.get(index).rollBack(base.snapshots().get(index));
    }
    assertThat(storeCallCount).isEqualTo(readCount);
    if (inPlace) {
      rollbackCount++;
      Map<EntryId, List<Integer>> discarded = model;
      resetModel(base.model());
      checkEntries(discarded);
    } else {
      restoreStores();
    }
  }

  private void restoreStores() throws IOException {
    Checkpoint base = checkpoints.isEmpty() ? null : checkpoints.getLast();
    List<KeyedSnapshot> checkpoint = base == null ? List.of() : readSnapshots(base.checkpointId());
    checkpoints.clear();
    if (base != null) {
      checkpoints.add(new Checkpoint(base.checkpointId(), checkpoint, base.model()));
    }
    stores.forEach(KeyedStore::close);
    stores.clear();
    for (int index = 0; index < loaders.size(); index++) {
      stores.add(loaders.get(index).openStore(selectSnapshots(checkpoint, index), _ -> {}));
    }
    createLoaders(random.nextBoolean() ? 1 + random.nextInt(3) : stores.size());
    resetModel(base == null ? Map.of() : base.model());
  }

  private void resetModel(Map<EntryId, List<Integer>> checkpointModel) {
    model = new HashMap<>(checkpointModel);
    drainingWindow =
        model.keySet().stream()
            .filter(id -> id.table().equals("windows"))
            .mapToLong(EntryId::namespace)
            .min()
            .orElse(drainingWindow);
  }

  private StateTable getTable(EntryId id) {
    return stores
        .get(KeyGroupRange.getTaskIndex(createKey(id.key()).hash, stores.size()))
        .getTable(id.table(), id.table().equals("lists") ? MAX_LIST_LENGTH : KeyedStore.NO_LIST);
  }

  /** Half of the keys have their own hash, and pairs of the others share one. */
  private static StateKey createKey(int key) {
    var bytes = new byte[Integer.BYTES];
    Bytes.putInt(bytes, 0, key);
    long hash =
        key % 4 < 2
            ? new SplittableRandom(key / 2).nextLong()
            : KeyHash.computeHash(bytes, 0, bytes.length);
    return new StateKey().wrapRange(hash, bytes, 0, bytes.length);
  }

  private static List<Integer> decodeValue(EntryId id, ByteWriter value) {
    var result = new ArrayList<Integer>();
    for (var input = new ByteReader(value.toByteArray());
        input.getRemaining() > 0;
        result.add(input.readInt())) {
      input.skipBytes(id.table().equals("lists") ? 1 : 0);
    }
    return result;
  }
}
