package io.weir.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.control.StallMeter;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class CandidacyDelayTest implements Scheduler {
  private long nowNanos;
  private Runnable sample;

  @Test
  void delaysOnlyAStarvedReplicaAndOnlyForTwoElectionTimeouts() {
    var meter = new StallMeter(this);
    meter.scheduleSample();
    var delay = new CandidacyDelay(this, meter);
    assertThat(delay.admitCandidacy()).isTrue();

    for (int election = 0; election < 2; election++) {
      starveFor(20);
      assertThat(delay.admitCandidacy()).isFalse();
      starveFor(3);
      assertThat(delay.admitCandidacy()).isFalse();
      starveFor(1);
      assertThat(delay.admitCandidacy()).isTrue();
    }
  }

  private void starveFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      sample.run();
    }
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public long getEpochMillis() {
    return TimeUnit.NANOSECONDS.toMillis(nowNanos);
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
    sample = action;
  }
}
