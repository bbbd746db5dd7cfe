package io.weir.runtime.operator.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.state.MapSpec;
import io.weir.api.state.MapState;
import io.weir.api.store.ObjectStore;
import io.weir.codec.Codecs;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.runtime.TestTasks;
import io.weir.runtime.record.CurrentRecord;
import io.weir.state.KeyHash;
import io.weir.state.KeyedSnapshot;
import io.weir.state.StateKey;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.EntryCursor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large map is empty as soon as it is cleared, and its entries are deleted in later calls. */
final class ClearedMapsTest {
  private static final String STATE_NAME = "state/map";
  private static final MapSpec<Integer, Integer> SPEC =
      new MapSpec<>("map", Integer.class, Integer.class);

  private record MapId(long namespace, int key) {}

  private final ThreadScheduler scheduler = new ThreadScheduler("test", 1);
  private JobStorage storage;
  private KeyedStore store;
  private StateAccess<Integer> access;

  @BeforeEach
  void openStorage(@TempDir Path directory) throws IOException {
    storage =
        new StateBackend(
                TestTasks.createStub(ObjectStore.class, Map.of()),
                directory,
                256 << 20,
                0,
                scheduler)
            .openJob("job");
    openStore(List.of());
  }

  @AfterEach
  void closeStore() {
    store.close();
    scheduler.close();
  }

  @Test
  void clearsALargeMapInStepsOfBoundedSize() {
    MapState<Integer, Integer> map = getMap(new MapId(0, 0));
    for (int index = 0; index < 10_000; index++) {
      map.put(index, index);
    }
    map.clear();
    assertThat(map.toMap()).isEmpty();
    assertThat(map.get(0)).isNull();
    assertThat(countEntries(STATE_NAME)).isEqualTo(20_000);
    access.getClearedMaps().deleteMappings(100);
    assertThat(countEntries(STATE_NAME)).isEqualTo(19_800);
  }

  @Test
  void deletesAsFastAsOneCallInserts() {
    MapState<Integer, Integer> map = getMap(new MapId(0, 0));
    for (int index = 0; index < 20_000; index++) {
      map.put(index, index);
      if (map.size() == 1000) {
        map.clear();
      }
    }
    assertThat(countEntries(STATE_NAME)).isLessThanOrEqualTo(2000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void matchesPlainMapsAcrossRestoresAndLeavesNoEntry(long seed) {
    var random = new Random(seed);
    var model = new HashMap<MapId, Map<Integer, Integer>>();
    for (int step = 1; step <= 400; step++) {
      var id = new MapId(random.nextInt(3) - 1, random.nextInt(2));
      MapState<Integer, Integer> map = getMap(id);
      Map<Integer, Integer> expected = model.computeIfAbsent(id, _ -> new HashMap<>());
      switch (random.nextInt(8)) {
        case 0, 1 -> {
          map.clear();
          expected.clear();
        }
        case 2 -> access.getClearedMaps().deleteMappings(random.nextInt(100));
        case 3 -> {
          KeyedSnapshot snapshot = store.takeSnapshot(step);
          try (KeyedStore _ = store) {
            openStore(List.of(snapshot));
          }
          map = getMap(id);
        }
        default -> {
          for (int count = random.nextInt(random.nextInt(5) == 0 ? 3000 : 80); count > 0; count--) {
            int key = random.nextInt(2000);
            assertThat(map.get(key)).isEqualTo(expected.get(key));
            if (random.nextInt(5) == 0) {
              map.remove(key);
              expected.remove(key);
            } else {
              map.put(key, step);
              expected.put(key, step);
            }
          }
        }
      }
      assertThat(map.toMap()).isEqualTo(expected);
    }
    model.keySet().forEach(id -> getMap(id).clear());
    for (int count = 0; count < 100; count++) {
      access.getClearedMaps().deleteMappings(2000);
    }
    assertThat(countEntries(STATE_NAME)).isZero();
    assertThat(countEntries(ClearedMaps.getTableName(STATE_NAME))).isZero();
  }

  private void openStore(List<KeyedSnapshot> snapshots) {
    store = storage.openKeyedStore(KeyGroupRange.ALL, snapshots, "task");
    access =
        new StateAccess<>(
            store, STATE_NAME, Codecs.forType(Integer.class), SPEC, new CurrentRecord(0));
  }

  private MapState<Integer, Integer> getMap(MapId id) {
    byte[] key = {(byte) id.key()};
    return access.createMapState(
        id.namespace(), new StateKey().wrapRange(KeyHash.computeHash(key, 0, 1), key, 0, 1));
  }

  private int countEntries(String tableName) {
    StateTable table = store.getTable(tableName, KeyedStore.NO_LIST);
    int count = 0;
    for (long namespace = -1; namespace <= 1; namespace++) {
      for (EntryCursor cursor = table.openCursor(namespace, null); cursor.readEntry() != null; ) {
        count++;
      }
    }
    return count;
  }
}
