package io.weir.runtime.operator.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.Bytes;
import io.weir.api.state.MapSpec;
import io.weir.api.state.MapState;
import io.weir.codec.Codecs;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.runtime.record.CurrentRecord;
import io.weir.state.KeyHash;
import io.weir.state.KeyedSnapshot;
import io.weir.state.StateKey;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.file.StoredKey;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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

/** Compares maps with a time to live to a model that never removes an expired mapping. */
final class ExpiringMapsTest {
  private static final String STATE_NAME = "state/map";
  private static final long TIME_TO_LIVE_MILLIS = 1000;
  private static final long LATENESS_MILLIS = 300;

  private record Mapping(String value, long expiry) {}

  private final ThreadScheduler scheduler = new ThreadScheduler("test", 1);
  private final CurrentRecord record = new CurrentRecord(0);
  private JobStorage storage;
  private KeyedStore store;
  private StateAccess<String> access;
  private long checkpointId;

  @BeforeEach
  void openStorage(@TempDir Path directory) throws IOException {
    storage =
        new StateBackend(new MemoryStore(() -> {}), directory, 256 << 20, 0, scheduler)
            .openJob("job");
    openStore(List.of());
  }

  @AfterEach
  void closeStore() {
    store.close();
    scheduler.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void matchesTheModelWhileExpiredPagesDisappear(long seed) {
    var random = new Random(seed);
    var model = new HashMap<Integer, Map<Integer, Mapping>>();
    int maxValueLength = seed % 3 == 0 ? 600 : 12;
    long watermark = 0;
    for (int step = 0; step < 600; step++) {
      watermark += random.nextInt(random.nextInt(40) == 0 ? 1500 : 60);
      int owner = random.nextInt(3);
      MapState<Integer, String> map = getMap(owner);
      Map<Integer, Mapping> expected = model.computeIfAbsent(owner, _ -> new HashMap<>());
      for (int count = random.nextInt(random.nextInt(8) == 0 ? 800 : 8); count >= 0; count--) {
        record.timestamp = watermark + random.nextLong(LATENESS_MILLIS);
        int key = random.nextInt(1 + random.nextInt(1500));
        Mapping mapping = expected.get(key);
        assertThat(map.get(key))
            .isEqualTo(mapping != null && isVisible(mapping) ? mapping.value() : null);
        if (random.nextInt(step % 100 < 80 ? 6 : 1) == 0) {
          map.remove(key);
          expected.remove(key);
        } else {
          String value = step + "v".repeat(random.nextInt(maxValueLength));
          map.put(key, value);
          expected.put(key, new Mapping(value, record.timestamp + TIME_TO_LIVE_MILLIS));
        }
      }
      switch (random.nextInt(40)) {
        case 0 -> {
          map.clear();
          expected.clear();
        }
        case 1, 2 -> restoreStore();
        case 3, 4, 5, 6, 7, 8 -> advanceRemovalTime(watermark);
        case 9, 10, 11, 12 -> removeExpiredPages(watermark, random);
        default -> {}
      }
      var visible = new HashMap<Integer, String>();
      expected.forEach(
          (key, mapping) -> {
            if (isVisible(mapping)) {
              visible.put(key, mapping.value());
            }
          });
      assertThat(getMap(owner).toMap()).isEqualTo(visible);
      assertThat(getMap(owner).size()).isEqualTo(visible.size());
    }

    removeExpiredPages(watermark + LATENESS_MILLIS + 2 * TIME_TO_LIVE_MILLIS, null);
    assertThat(listPages()).isEmpty();
  }

  /** No compaction runs, so the writes alone must drop the expired mappings and shrink the map. */
  @Test
  void keepsAsManyPagesAsItsLiveMappingsNeed() {
    int key = 0;
    while (key < 20_000) {
      getMap(0).put(key++, "");
    }
    assertThat(listPages().size()).isBetween(1000, 4000);

    for (record.timestamp = 0; record.timestamp < 40_000; record.timestamp++) {
      if (record.timestamp % 100 == 0) {
        advanceRemovalTime(record.timestamp);
      }
      getMap(0).put(key++, "");
    }

    assertThat(listPages().size()).isLessThan(500);
  }

  @Test
  void iteratesInAnOrderThatDoesNotDependOnExpiredMappings() {
    for (int key = 100; key < 2000; key++) {
      getMap(0).put(key, "");
    }
    record.timestamp = TIME_TO_LIVE_MILLIS;
    for (int key = 0; key < 100; key++) {
      getMap(0).put(key, "");
      getMap(1).put(99 - key, "");
    }

    assertThat(getMap(0).toMap().keySet()).containsExactlyElementsOf(getMap(1).toMap().keySet());
  }

  private boolean isVisible(Mapping mapping) {
    return mapping.expiry() > record.timestamp;
  }

  private void advanceRemovalTime(long watermark) {
    store.advanceTime(watermark);
    for (int count = 0; count <= KeyedStore.MAX_ROLLBACK_DEPTH; count++) {
      var _ = store.takeSnapshot(++checkpointId);
    }
  }

  /** Does what compactions may do: to a random half of the expired pages, or else to all. */
  private void removeExpiredPages(long watermark, Random random) {
    listPages()
        .forEach(
            page -> {
              if (page.getValue() <= watermark && (random == null || random.nextBoolean())) {
                access.table.removeEntry(0, page.getKey());
              }
            });
  }

  /** Returns the key and the expiry of each page. */
  private List<Map.Entry<StateKey, Long>> listPages() {
    var pages = new ArrayList<Map.Entry<StateKey, Long>>();
    EntryCursor cursor = access.table.openCursor(0, null);
    for (Entry entry = cursor.readEntry(); entry != null; entry = cursor.readEntry()) {
      pages.add(
          Map.entry(
              StoredKey.copyKey(entry.key).toStateKey(),
              Bytes.getLong(entry.key.array, entry.getValueOffset())));
    }
    return pages;
  }

  private void restoreStore() {
    KeyedSnapshot snapshot = store.takeSnapshot(++checkpointId);
    try (KeyedStore _ = store) {
      openStore(List.of(snapshot));
    }
  }

  private void openStore(List<KeyedSnapshot> snapshots) {
    store = storage.openKeyedStore(KeyGroupRange.ALL, snapshots, "task");
    var spec =
        new MapSpec<>("map", Integer.class, String.class)
            .withTimeToLive(Duration.ofMillis(TIME_TO_LIVE_MILLIS));
    access = new StateAccess<>(store, STATE_NAME, Codecs.forType(String.class), spec, record);
  }

  private MapState<Integer, String> getMap(int owner) {
    byte[] key = {(byte) owner};
    return access.createMapState(
        0, new StateKey().wrapRange(KeyHash.computeHash(key, 0, 1), key, 0, 1));
  }
}
