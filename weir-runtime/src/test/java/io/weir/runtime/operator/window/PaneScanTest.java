package io.weir.runtime.operator.window;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Window;
import io.weir.api.io.ByteReader;
import io.weir.api.io.Bytes;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.StateKey;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.file.StoredKey;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.Entry;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PaneScanTest {
  private static final int PANE_COUNT = 6;
  private static final int KEY_COUNT = 8;
  private static final int MAX_ELEMENT_BYTES = 100_000;

  private final List<Integer> loadedIds = new ArrayList<>();

  /** A small budget closes the cursors at large entries, and a snapshot starts a new scan. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void loadsEachElementOnceAndLongListsInParts(int seed, @TempDir Path directory)
      throws IOException {
    var random = new Random(seed);
    try (var scheduler = new ThreadScheduler("test", 1);
        KeyedStore store = openStore(directory, scheduler)) {
      List<StateTable> tables =
          List.of(
              store.getTable("left", Integer.MAX_VALUE),
              store.getTable("right", Integer.MAX_VALUE));
      var expectedIds = new HashMap<Integer, List<Integer>>();
      for (int id = 0; id < 400; id++) {
        int key = random.nextInt(1 + random.nextInt(KEY_COUNT));
        var element =
            new byte[Integer.BYTES + (key % 3 == 2 ? 0 : random.nextInt(MAX_ELEMENT_BYTES))];
        Bytes.putInt(element, 0, id);
        tables
            .get(random.nextInt(2))
            .appendElement(random.nextInt(PANE_COUNT), createKey(key), element, 0, element.length);
        expectedIds.computeIfAbsent(key, _ -> new ArrayList<>()).add(id);
      }
      Panes panes =
          createStub(
              Panes.class,
              Map.of(
                  "loadEntry",
                  (InvocationHandler) (_, _, arguments) -> loadIds((ByteReader) arguments[2])));
      var window = new Window(0, PANE_COUNT);
      long memoryBytes = 1L << (5 * seed);

      var scan = new PaneScan(tables, panes, window, null, memoryBytes);
      for (StateKey key = scan.loadNextKey(); key != null; key = scan.loadNextKey()) {
        assertThat(loadedIds.stream().sorted().toList())
            .isEqualTo(expectedIds.remove((int) key.array[key.offset]));
        loadedIds.clear();
        if (random.nextInt(4) == 0) {
          scan =
              new PaneScan(tables, panes, window, StoredKey.copyKey(key).toStateKey(), memoryBytes);
        }
      }
      assertThat(expectedIds).isEmpty();
    }
  }

  /** Of 40 panes with large entries, only those within the budget keep their first cursor. */
  @Test
  void keepsTheCursorsOfLargeEntriesOnlyWithinTheBudget(@TempDir Path directory)
      throws IOException {
    int paneCount = 40;
    try (var scheduler = new ThreadScheduler("test", 1);
        KeyedStore store = openStore(directory, scheduler)) {
      StateTable table = store.getTable("values", KeyedStore.NO_LIST);
      for (int pane = 0; pane < paneCount; pane++) {
        table.putValue(pane, createKey(0), new byte[MAX_ELEMENT_BYTES], 0, MAX_ELEMENT_BYTES);
      }
      var openCount = new AtomicInteger();
      InvocationHandler counter =
          (_, method, arguments) -> {
            openCount.addAndGet(method.getName().equals("openPartCursor") ? 1 : 0);
            return method.invoke(table, arguments);
          };
      var countedTable =
          (StateTable)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(), new Class<?>[] {StateTable.class}, counter);
      Panes panes = createStub(Panes.class, Map.of("loadEntry", true));

      // A cursor has four copies of its entry, so ten of them fit.
      var scan =
          new PaneScan(
              List.of(countedTable), panes, new Window(0, paneCount), null, 40 * MAX_ELEMENT_BYTES);
      openCount.set(0);

      assertThat(scan.loadNextKey()).isNotNull();
      assertThat(openCount).hasValue(paneCount - 10);
    }
  }

  private static KeyedStore openStore(Path directory, ThreadScheduler scheduler)
      throws IOException {
    return new StateBackend(new MemoryStore(() -> {}), directory, 1 << 28, 0, scheduler)
        .openJob("job")
        .openKeyedStore(KeyGroupRange.ALL, List.of(), "task");
  }

  private Object loadIds(ByteReader list) {
    assertThat(list.getRemaining()).isLessThan(2 * Entry.LIST_PART_BYTES + MAX_ELEMENT_BYTES);
    while (list.getRemaining() > 0) {
      loadedIds.add(Bytes.getInt(list.getArray(), list.skipBytes(list.readVarInt())));
    }
    return list;
  }

  /** Pairs of keys share a hash. */
  private static StateKey createKey(int key) {
    return new StateKey().wrapRange(key / 2 * 0x9E3779B97F4A7C15L, new byte[] {(byte) key}, 0, 1);
  }
}
