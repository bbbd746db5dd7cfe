package io.weir.runtime.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class LargeValueBudgetTest {
  private static final int MAX_BYTES = 20 << 20;

  private final LargeValueBudget budget = new LargeValueBudget(8L * MAX_BYTES);
  private final AtomicLong usedBytes = new AtomicLong();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void limitsTheValuesOfConcurrentActionsWithoutDeadlock(int seed) throws Exception {
    var random = new Random(seed);
    var actions = new ArrayList<Callable<Object>>();
    for (int index = 0; index < 40; index++) {
      int[] valueSizes = random.ints(3, 1 << 20, MAX_BYTES).toArray();
      actions.add(Executors.callable(() -> budget.runAction(() -> useValues(valueSizes))));
    }
    try (var executor = Executors.newFixedThreadPool(16)) {
      for (Future<Object> result : executor.invokeAll(actions)) {
        result.get();
      }
    }
  }

  @Test
  void limitsTheValuesOfOneSinksShards() throws Exception {
    var random = new Random(1);
    var actions = new ArrayList<Callable<Object>>();
    for (int index = 0; index < 40; index++) {
      int[] valueSizes = random.ints(3, 1 << 20, MAX_BYTES).toArray();
      Runnable call = () -> LargeValueBudget.runSinkCall("sink", () -> useValues(valueSizes));
      actions.add(Executors.callable(() -> budget.runAction(call)));
    }
    try (var executor = Executors.newFixedThreadPool(16)) {
      for (Future<Object> result : executor.invokeAll(actions)) {
        result.get();
      }
    }
  }

  /** The waiting actions hold at most the budget, and one more action runs. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void limitsValuesThatAreReadInParts(int seed) throws Exception {
    var random = new Random(seed);
    var actions = new ArrayList<Callable<Object>>();
    for (int index = 0; index < 40; index++) {
      int partCount = 1 + random.nextInt(MAX_BYTES >> 20);
      actions.add(Executors.callable(() -> budget.runAction(() -> readParts(partCount))));
    }
    try (var executor = Executors.newFixedThreadPool(16)) {
      for (Future<Object> result : executor.invokeAll(actions)) {
        result.get();
      }
    }
  }

  /** The actions end only once all have read their values, which fit the budget together. */
  @Test
  void runsActionsConcurrentlyAfterTheyHaveWaited() throws Exception {
    int actionCount = 8;
    var readCount = new Phaser(actionCount);
    Runnable action =
        () -> {
          readParts(2);
          readCount.arriveAndAwaitAdvance();
        };
    var threads = new ArrayList<Thread>();
    budget.runAction(
        () -> {
          LargeValueBudget.reserveBytes(MAX_BYTES);
          for (int index = 0; index < actionCount; index++) {
            threads.add(Thread.ofPlatform().daemon().start(() -> budget.runAction(action)));
            while (threads.getLast().getState() != Thread.State.WAITING) {
              LockSupport.parkNanos(100_000);
            }
          }
        });
    for (Thread thread : threads) {
      thread.join();
    }
  }

  @Test
  void admitsAValueAboveTheBudgetAfterAFailedAction() {
    for (int index = 0; index < 2; index++) {
      Runnable action =
          () -> {
            LargeValueBudget.reserveBytes(2 * MAX_BYTES);
            throw new IllegalStateException("failure after the reservation");
          };
      assertThatIllegalStateException().isThrownBy(() -> budget.runAction(action));
    }
  }

  private void readParts(int partCount) {
    for (int count = 1; count <= partCount; count++) {
      LargeValueBudget.extendReservation(count << 20);
      assertThat(usedBytes.addAndGet(1 << 20)).isLessThanOrEqualTo(3L * MAX_BYTES);
      LockSupport.parkNanos(100_000);
    }
    LargeValueBudget.finishExtension();
    LockSupport.parkNanos(100_000);
    usedBytes.addAndGet(-((long) partCount << 20));
  }

  private void useValues(int[] valueSizes) {
    for (int valueBytes : valueSizes) {
      LargeValueBudget.reserveBytes(valueBytes);
      assertThat(usedBytes.addAndGet(valueBytes)).isLessThanOrEqualTo(MAX_BYTES);
      LockSupport.parkNanos(200_000);
      usedBytes.addAndGet(-valueBytes);
    }
  }
}
