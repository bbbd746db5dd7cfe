package io.weir.runtime.operator.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.runtime.TestTasks;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.KeyHash;
import io.weir.state.KeyedSnapshot;
import io.weir.state.StateKey;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers behave as a sorted set, also behind the watermark and across snapshots. */
final class TimerQueueTest implements TimerQueue.Handler {
  private static final long START_MILLIS = 1L << 40;

  private record Timer(long timestamp, int key) {}

  private final ThreadScheduler scheduler = new ThreadScheduler("test", 1);
  private final TreeSet<Timer> expected =
      new TreeSet<>(Comparator.comparingLong(Timer::timestamp).thenComparingInt(Timer::key));
  private Consumer<Timer> callback = _ -> {};
  private long memoryBytes = 1 << 20;
  private long checkpointId;
  private JobStorage storage;
  private KeyedStore store;
  private TimerQueue queue;

  @BeforeEach
  void openStorage(@TempDir Path directory) throws IOException {
    ObjectStore objects = TestTasks.createStub(ObjectStore.class, Map.of());
    storage = new StateBackend(objects, directory, 256 << 20, 0, scheduler).openJob("job");
    store = storage.openKeyedStore(KeyGroupRange.ALL, List.of(), "task");
  }

  @AfterEach
  void closeStore() {
    store.close();
    scheduler.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void matchesASortedSet(int seed) {
    var random = new Random(seed);
    memoryBytes = List.of(0, 8 << 10, 1 << 20).get(seed % 3);
    long unitMillis = List.of(1, 100, 30_000, 5_000_000).get(seed % 4);
    openQueue(List.of());
    callback = timer -> changeTimers(random, timer, unitMillis, random.nextInt(3));
    for (int step = 0; step < 30; step++) {
      long watermark = START_MILLIS + 2 * step * unitMillis;
      for (int count = 0; count < 200; count++) {
        changeTimers(random, new Timer(watermark, random.nextInt(100)), unitMillis, 3);
        if (random.nextInt(100) == 0) {
          takeSnapshot(random.nextInt(4) == 0);
        }
      }
      queue.advanceWatermark(watermark);
      while (queue.hasDueTimers()) {
        queue.fireTimers(this, Long.MAX_VALUE);
        if (random.nextBoolean()) {
          takeSnapshot(random.nextInt(4) == 0);
        }
      }
      assertThat(expected.headSet(new Timer(watermark, 0))).isEmpty();
    }
  }

  @Test
  void storesManyOverdueTimersInFewNamespaces() {
    openQueue(List.of());
    registerTimer(new Timer(START_MILLIS - 1, 0));
    fireAllTimers();
    for (int key = 0; key < 50_000; key++) {
      registerTimer(new Timer(START_MILLIS - 1 - key * 10L, key));
    }
    takeSnapshot(false);
    assertThat(getNearTable().getNamespaceCount()).isLessThan(2000);
    fireAllTimers();
  }

  @Test
  void ordersTheOverdueTimersOfAReleasedSnapshot() {
    long polledTime = START_MILLIS - 2;
    var timerKey = new DerivedKey();
    for (int age = -1; age < 20; age++) {
      timerKey.startKey(createKey(0)).writeLong(polledTime - age);
      getNearTable().putValue(polledTime + 1, timerKey.finishKey(), new byte[0], 0, 0);
      expected.add(new Timer(polledTime - age, 0));
    }
    var writer = new SnapshotWriter(++checkpointId, storage);
    writer.putSection(
        "timer-wheel",
        TimerQueue.State.class,
        new TimerQueue.State(START_MILLIS, START_MILLIS - 256, polledTime));
    finishSnapshot(writer, true);
    deleteTimer(new Timer(polledTime - 5, 0));
    registerTimer(new Timer(polledTime - 6, 0));
    fireAllTimers();
  }

  @Override
  public void prefetchTimerState(long timestamp, long[] keyHashes, int count) {}

  @Override
  public void handleTimer(StateKey key, long timestamp) {
    var timer = new Timer(timestamp, Bytes.getInt(key.array, key.offset));
    assertThat(expected.remove(timer)).as("%s is registered", timer).isTrue();
    assertThat(expected.lower(new Timer(timestamp, 0))).as("timer before %s", timer).isNull();
    callback.accept(timer);
  }

  private void changeTimers(Random random, Timer center, long unitMillis, int changeCount) {
    for (int count = 0; count < changeCount; count++) {
      var timer = new Timer(center.timestamp() + random.nextInt(-4, 4) * unitMillis, center.key());
      if (random.nextInt(4) == 0) {
        deleteTimer(timer);
      } else {
        registerTimer(timer);
      }
    }
  }

  private void registerTimer(Timer timer) {
    expected.add(timer);
    queue.registerTimer(createKey(timer.key()), timer.timestamp());
  }

  private void deleteTimer(Timer timer) {
    expected.remove(timer);
    queue.deleteTimer(createKey(timer.key()), timer.timestamp());
  }

  private void fireAllTimers() {
    queue.advanceWatermark(START_MILLIS);
    while (queue.hasDueTimers()) {
      queue.fireTimers(this, Long.MAX_VALUE);
    }
    assertThat(expected).isEmpty();
  }

  private void takeSnapshot(boolean restores) {
    var writer = new SnapshotWriter(++checkpointId, storage);
    queue.writeSnapshot(writer);
    finishSnapshot(writer, restores);
  }

  private void finishSnapshot(SnapshotWriter writer, boolean restores) {
    KeyedSnapshot snapshot = store.takeSnapshot(checkpointId);
    if (restores) {
      try (KeyedStore _ = store) {
        store = storage.openKeyedStore(KeyGroupRange.ALL, List.of(snapshot), "task");
      }
      openQueue(List.of(writer.finishSnapshot(TestTasks.KEYED_VERTEX, 0, snapshot)));
    }
  }

  private void openQueue(List<TaskSnapshot> snapshots) {
    var restored = new RestoredState(snapshots, false);
    queue =
        new TimerQueue(
            TestTasks.createContext(restored, storage, scheduler, memoryBytes),
            store,
            TimeResets.NONE);
  }

  private StateTable getNearTable() {
    return store.getTable("timers", KeyedStore.NO_LIST);
  }

  private static StateKey createKey(int key) {
    var bytes = new ByteWriter();
    bytes.writeInt(key);
    byte[] array = bytes.getArray();
    return new StateKey()
        .wrapRange(KeyHash.computeHash(array, 0, Integer.BYTES), array, 0, Integer.BYTES);
  }
}
