package io.weir.runtime.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class CheckpointDeferralTest {
  private static final Activity LIVE = new Activity(false, 1000, 5000, 0, 0);
  private static final Activity REPLAY = new Activity(false, 1000, 5000, 2, 998);

  private final CheckpointDeferral deferral = new CheckpointDeferral();

  @Test
  void doublesTheIntervalWhileTheJobIsIdle() {
    assertThat(LongStream.range(0, 5).map(_ -> completeCheckpoint(Activity.NONE)))
        .containsExactly(50L, 100L, 200L, 400L, 400L);
    assertThat(completeCheckpoint(LIVE)).isZero();
    assertThat(completeCheckpoint(Activity.NONE)).isEqualTo(50);
  }

  @Test
  void servesARequestThatArrivesBeforeTheCheckpointIsDurable() {
    deferral.recordStart();
    deferral.recordRequest(new TreeMessage.Request(1, false));
    deferral.recordDurable(Activity.NONE);

    assertThat(deferral.getIntervalNanos()).isZero();
    assertThat(completeCheckpoint(Activity.NONE)).isPositive();
  }

  @Test
  void defersAReplayUntilItsLastTaskHasCaughtUp() {
    assertThat(completeCheckpoint(REPLAY)).isEqualTo(700);
    deferral.recordRequest(new TreeMessage.Request(1, true));
    assertThat(deferral.getIntervalNanos()).isPositive();
    deferral.recordRequest(new TreeMessage.Request(1, true));
    assertThat(deferral.getIntervalNanos()).isZero();
  }

  @Test
  void doesNotDeferRecentRecordsBesideAReplay() {
    assertThat(completeCheckpoint(REPLAY.mergeWith(LIVE))).isZero();
  }

  /** Returns the deferral in milliseconds. */
  private long completeCheckpoint(Activity activity) {
    deferral.recordStart();
    deferral.recordDurable(activity);
    return TimeUnit.NANOSECONDS.toMillis(deferral.getIntervalNanos());
  }
}
