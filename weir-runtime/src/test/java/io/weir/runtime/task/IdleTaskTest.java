package io.weir.runtime.task;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.channel.Frames;
import io.weir.runtime.channel.Marker;
import io.weir.state.KeyedStore;
import io.weir.state.StateTable;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks when a keyed task lets checkpoints be deferred, and what a deferral does to its pacing.
 */
final class IdleTaskTest {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long DEFERRED_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Map<String, Object> schedulerResults = new HashMap<>(Map.of("getNanoTime", 0L));
  private final Map<String, Object> storeResults =
      new HashMap<>(
          Map.of(
              "getTable",
              createStub(StateTable.class, Map.of("findNamespace", Long.MAX_VALUE)),
              "isOverBudget",
              false,
              "isPrefetching",
              false,
              "isReadingAhead",
              false));
  private final KeyedStore store = createStub(KeyedStore.class, storeResults);

  /** The parts of a task that take its snapshots. */
  private final class TestTask {
    private final BackgroundPacing pacing = new BackgroundPacing(INTERVAL_NANOS, 0);
    private final InputGate gate;
    private final OperatorChain chain;
    private final ActivityTracker activity;
    private final TaskCheckpointer checkpointer;
    private final byte[] markerFrame;
    private long checkpointId;
    private long nowNanos;

    TestTask(@Nullable KeyedStore loadedStore) {
      TaskSetup setup =
          TestTasks.createSetup(
              TestTasks.createKeyedJob(),
              TestTasks.KEYED_VERTEX,
              loadedStore,
              createStub(Scheduler.class, schedulerResults),
              64 * 1024);
      gate = new InputGate(setup);
      chain = new OperatorChain(setup, gate);
      activity = new ActivityTracker(setup, chain);
      checkpointer = new TaskCheckpointer(setup, gate, chain, pacing, activity);
      markerFrame =
          Frames.createFrame(setup.createChannelContext(0, 0, 0).id(), Frames.MARKER, Frames.BODY);
    }

    /** Returns true if the task reports that it was idle for {@code intervalNanos}. */
    boolean takeSnapshotAfter(long intervalNanos) {
      nowNanos += intervalNanos;
      schedulerResults.put("getNanoTime", nowNanos);
      gate.acceptFrame(markerFrame);
      checkpointer.acceptMarker(new Marker(++checkpointId, INTERVAL_NANOS));
      checkpointer.advanceCheckpoint();
      assertThat(checkpointer.isAligning()).isFalse();
      return activity.hasReportedIdle();
    }

    long measureBudgetMillis() {
      return LongStream.range(0, 10_000)
          .filter(millis -> pacing.allowsWork(nowNanos + TimeUnit.MILLISECONDS.toNanos(millis)))
          .count();
    }
  }

  @Test
  void isNotIdleUntilItsStoreHasLoaded() {
    var task = new TestTask(null);
    assertThat(task.activity.finishInterval(1, false).idle()).isFalse();

    task.chain.finishLoading(store);
    assertThat(task.activity.finishInterval(2, false).idle()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"isOverBudget", "isPrefetching", "isReadingAhead"})
  void isNotIdleWhileItWaitsForItsStore(String condition) {
    var task = new TestTask(store);
    storeResults.put(condition, true);
    assertThat(task.takeSnapshotAfter(INTERVAL_NANOS)).isFalse();

    storeResults.put(condition, false);
    assertThat(task.takeSnapshotAfter(INTERVAL_NANOS)).isTrue();
  }

  @Test
  void keepsItsBackgroundBudgetAcrossDeferredIntervals() {
    var task = new TestTask(store);
    task.takeSnapshotAfter(INTERVAL_NANOS);
    long budgetMillis = task.measureBudgetMillis();

    task.takeSnapshotAfter(DEFERRED_INTERVAL_NANOS);
    task.activity.recordWork();
    task.takeSnapshotAfter(DEFERRED_INTERVAL_NANOS);
    assertThat(task.measureBudgetMillis()).isEqualTo(budgetMillis);

    // After an interval with work, the same length is that of a slow checkpoint.
    task.takeSnapshotAfter(DEFERRED_INTERVAL_NANOS);
    assertThat(task.measureBudgetMillis()).isGreaterThan(budgetMillis);
  }
}
