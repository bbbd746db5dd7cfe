package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StoreLoader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that is opened after a preload of earlier checkpoints. */
final class StorePreloadTest extends TieredStateFixture {
  private static final long LARGE_MEMORY_BYTES = 1L << 30;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void readsOnlyTheLaterDeltasAlsoAfterTheirMerge(int taskCount) throws IOException {
    startWorker(LARGE_MEMORY_BYTES, 0);
    writeKeys(0, KEY_COUNT, 0);
    KeyGroupRange range = KeyGroupRange.getTaskRange(0, taskCount);
    StoreLoader loader = storage.createStoreLoader(range, "successor");
    loader.preloadSnapshots(readSnapshots());
    long initialReadBytes = storage.getReadBytes();

    for (int key = 0; key < 50; key++) {
      writeKeys(key, key + 1, 1);
      if (key % 7 == 0) {
        loader.preloadSnapshots(readSnapshots());
      }
    }
    openStore(loader);

    assertThat(initialReadBytes).isGreaterThan(100_000);
    assertThat(storage.getReadBytes() - initialReadBytes).isLessThan(initialReadBytes / 4);
    IntStream.range(0, KEY_COUNT)
        .filter(key -> range.containsHash(createKey(key).hash))
        .forEach(key -> checkKey(key, key < 50 ? 1 : 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void discardsACheckpointThatTheBaseDoesNotDescendFrom(int changedCount) throws IOException {
    startWorker(LARGE_MEMORY_BYTES, 0);
    writeKeys(0, 2000, 0);
    KeyedSnapshot ancestor = snapshot;
    writeKeys(0, changedCount, 1);
    StoreLoader loader = storage.createStoreLoader(KeyGroupRange.ALL, "successor");
    loader.preloadSnapshots(readSnapshots());

    assertThat(store.rollBack(ancestor)).isTrue();
    writeKeys(1000, 1000 + changedCount, 2);
    openStore(loader);

    for (int key = 0; key < 2000; key++) {
      checkKey(key, key >= 1000 && key < 1000 + changedCount ? 2 : 0);
    }
  }

  @Test
  void leavesAQuarterOfTheMemoryToTheRunningTasks() throws IOException {
    writeDeltasOnALargeWorker(1);
    backend = new StateBackend(objects, directory, 4 * MEMORY_BYTES, 0, scheduler);
    storage = backend.openJob("job");
    StoreLoader loader = storage.createStoreLoader(KeyGroupRange.ALL, "successor");
    peakMemoryBytes = 0;

    loader.preloadSnapshots(readSnapshots());

    assertThat(peakMemoryBytes).isBetween(MEMORY_BYTES, 3 * MEMORY_BYTES);
    openStore(loader);
    checkKeys(1);
  }

  @Test
  void reportsItsWorkWhileItReplaysTheDeltas() throws IOException {
    startWorker(LARGE_MEMORY_BYTES, 0);
    for (int firstKey = 0; firstKey < 3000; firstKey += 1000) {
      writeKeys(firstKey, firstKey + 1000, 0);
    }
    var stepNanos = new ArrayList<Long>();

    storage
        .createStoreLoader(KeyGroupRange.ALL, "successor")
        .openStore(readSnapshots(), stepNanos::add)
        .close();

    // One step for each delta, and one for the table.
    assertThat(stepNanos).hasSizeGreaterThanOrEqualTo(4);
  }

  private void writeKeys(int firstKey, int endKey, int version) throws IOException {
    IntStream.range(firstKey, endKey).forEach(key -> writeKey(key, version));
    writeCheckpoints(1);
  }

  private List<KeyedSnapshot> readSnapshots() throws IOException {
    return List.of(storage.readCheckpoint(checkpointId, 0).getFirst().keyedState());
  }

  private void openStore(StoreLoader loader) throws IOException {
    if (store != null) {
      store.close();
    }
    store = loader.openStore(readSnapshots(), _ -> {});
    table = store.getTable("values", KeyedStore.NO_LIST);
  }
}
