package io.weir.runtime.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.channel.FrameDeferral;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DeferredWakeUpsTest implements Scheduler {
  private final List<Long> delays = new ArrayList<>();
  private final List<Runnable> actions = new ArrayList<>();
  private int wakeUpCount;
  private final DeferredWakeUps wakeUps = new DeferredWakeUps(this, () -> wakeUpCount++);

  @Test
  void wakesOnceForSmallFramesAndAgainForLaterOnes() {
    wakeUps.addFrame(100);
    wakeUps.addFrame(100);
    assertThat(delays).containsExactly(FrameDeferral.MAX_WAKE_UP_DELAY_NANOS);
    actions.getFirst().run();
    assertThat(wakeUpCount).isOne();
    wakeUps.addFrame(100);
    assertThat(delays).hasSize(2);
  }

  @Test
  void wakesSoonerForManyBytes() {
    for (int round = 1; round <= 2; round++) {
      for (int index = 0; index < 5; index++) {
        wakeUps.addFrame(DeferredWakeUps.BUSY_BYTES / 2);
      }
      assertThat(delays).hasSize(1 + round).endsWith(DeferredWakeUps.BUSY_DELAY_NANOS);
      actions.getLast().run();
      assertThat(wakeUpCount).isEqualTo(round);
    }
  }

  @Override
  public long getNanoTime() {
    return 0;
  }

  @Override
  public long getEpochMillis() {
    return 0;
  }

  @Override
  public void executeAction(Runnable action) {
    action.run();
  }

  @Override
  public void executeBlocking(Runnable action) {
    action.run();
  }

  @Override
  public void scheduleAction(long delayNanos, Runnable action) {
    delays.add(delayNanos);
    actions.add(action);
  }
}
