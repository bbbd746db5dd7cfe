package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.state.keyed.EntryBatch;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a store with a map while its writer never pauses, and its lists have several parts. */
final class LargeWriteModelTest extends TieredStateFixture {
  private static final List<Integer> MAX_LIST_LENGTHS =
      List.of(KeyedStore.NO_LIST, 30, Integer.MAX_VALUE);

  private static final int MERGED_COUNT = 5;

  private record EntryId(int maxListLength, int key) {}

  private Map<EntryId, List<Integer>> model = new HashMap<>();
  private Map<EntryId, List<Integer>> committedModel = Map.of();

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("weir.seedCount", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesAMap(long seed) throws IOException {
    var random = new Random(seed * 7919);
    startWorker(MEMORY_BYTES << random.nextInt(5), random.nextInt(2) * AMPLE_CACHE_BYTES);
    writeCheckpoints(1);
    for (int step = 0; step < 4000; step++) {
      int choice = random.nextInt(1000);
      if (choice < 8) {
        commitSnapshot(store.takeSnapshot(++checkpointId));
        committedModel = Map.copyOf(model);
      } else if (choice < 20) {
        store.handleCommit(checkpointId);
        scheduler.runActions(1 + random.nextInt(8));
      } else if (choice < 23) {
        if (random.nextBoolean() || !store.rollBack(snapshot)) {
          restoreStore(random.nextBoolean());
        }
        model = new HashMap<>(committedModel);
      } else if (choice < 30) {
        assertThat(scanTables()).isEqualTo(model);
      } else {
        changeEntry(random, step);
      }
    }
    assertThat(scanTables()).isEqualTo(model);
  }

  /** An empty second snapshot makes the store log its entries again, as after a rescaling. */
  private void restoreStore(boolean combines) throws IOException {
    var snapshots =
        new ArrayList<>(List.of(storage.readCheckpoint(checkpointId, 0).getFirst().keyedState()));
    store.close();
    if (combines) {
      try (KeyedStore empty = storage.openKeyedStore(snapshot.range(), List.of(), "empty")) {
        snapshots.add(empty.takeSnapshot(checkpointId));
      }
    }
    store = storage.openKeyedStore(snapshot.range(), snapshots, "task");
  }

  private void changeEntry(Random random, int step) {
    int maxListLength = MAX_LIST_LENGTHS.get(random.nextInt(3));
    boolean isList = maxListLength != KeyedStore.NO_LIST;
    var id = new EntryId(maxListLength, random.nextInt(isList ? 4 : 40));
    StateTable target = getTable(maxListLength);
    StateKey key = createKey(id.key());
    // Pairs of keys share a hash.
    key.hash = createKey(id.key() / 2).hash;
    var value = new ByteWriter();
    assertThat(
            target.getValue(0, key, value)
                ? decodeValue(maxListLength, new ByteReader(value.toByteArray()))
                : null)
        .as("%s", id)
        .isEqualTo(model.get(id));
    var bytes = new byte[Integer.BYTES + random.nextInt(50_000)];
    Bytes.putInt(bytes, 0, step);
    if (random.nextInt(isList ? 80 : 8) == 0) {
      target.removeEntry(0, key);
      model.remove(id);
    } else if (isList) {
      target.appendElement(0, key, bytes, 0, bytes.length);
      var list = new ArrayList<>(model.getOrDefault(id, List.of()));
      list.add(step);
      model.put(
          id, List.copyOf(list.subList(Math.max(0, list.size() - maxListLength), list.size())));
    } else if (random.nextInt(4) == 0) {
      mergeValues(id, key, bytes);
      model.put(id, List.of(model.getOrDefault(id, List.of(0)).getFirst() + MERGED_COUNT * step));
    } else {
      target.putValue(0, key, bytes, 0, bytes.length);
      model.put(id, List.of(step));
    }
  }

  /** Each merge adds the leading numbers and grows the value, so a batch can spill its table. */
  private void mergeValues(EntryId id, StateKey key, byte[] value) {
    var bytes = new ByteWriter();
    bytes.writeBytes(key.array);
    bytes.writeBytes(value);
    var batch = new EntryBatch(MERGED_COUNT);
    for (int index = 0; index < MERGED_COUNT; index++) {
      batch.setEntry(index, key.hash, 0, key.length, bytes.getPosition());
    }
    batch.startBatch(bytes.getArray(), MERGED_COUNT);
    getTable(id.maxListLength())
        .mergeValues(
            0,
            batch,
            (stored, addition) -> {
              int sum = Bytes.getInt(stored.getArray(), 0) + addition.readInt();
              Bytes.putInt(stored.getArray(), 0, sum);
              stored.writeBytes(addition.readBytes(addition.getRemaining()));
            });
  }

  private Map<EntryId, List<Integer>> scanTables() {
    var entries = new HashMap<EntryId, List<Integer>>();
    for (int maxListLength : MAX_LIST_LENGTHS) {
      EntryCursor cursor = getTable(maxListLength).openCursor(0, null, 4);
      for (Entry entry = cursor.readEntry(); entry != null; entry = cursor.readEntry()) {
        entries.put(
            new EntryId(maxListLength, Bytes.getInt(entry.key.array, entry.key.offset)),
            decodeValue(
                maxListLength,
                new ByteReader()
                    .wrapRange(entry.key.array, entry.getValueOffset(), entry.valueLength)));
      }
    }
    return entries;
  }

  private StateTable getTable(int maxListLength) {
    return store.getTable("table-" + maxListLength, maxListLength);
  }

  private static List<Integer> decodeValue(int maxListLength, ByteReader value) {
    if (maxListLength == KeyedStore.NO_LIST) {
      return List.of(value.readInt());
    }
    var steps = new ArrayList<Integer>();
    while (value.getRemaining() > 0) {
      steps.add(Bytes.getInt(value.getArray(), value.skipBytes(value.readVarInt())));
    }
    return steps;
  }
}
