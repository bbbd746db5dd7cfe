package io.weir.connector.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class TransactionPacingTest {
  private static final int KIB = 1024;

  private long nowMillis;
  private final TransactionPacing pacing = new TransactionPacing(() -> nowMillis, () -> 0, 60_000);

  /** The first write also opens connections, and runs code that is not compiled yet. */
  @Test
  void enlargesWritesAfterASlowFirstOne() {
    pacing.startTransaction();
    runWrite(300);
    assertThat(pacing.getWriteBytes()).isEqualTo(64 * KIB);

    runWrite(40);
    runWrite(60);

    assertThat(pacing.getWriteBytes()).isEqualTo(1024 * KIB);
  }

  @Test
  void continuesALongTransactionOnlyUntilItsCheckpointCommits() {
    pacing.startTransaction();
    for (int index = 0; index < 12; index++) {
      runWrite(200);
    }
    pacing.finishWrites();

    assertThat(pacing.getWriteBytes()).isEqualTo(1024 * KIB);
    assertThat(pacing.admitsWrite(false)).isTrue();
    assertThat(pacing.admitsWrite(true)).isFalse();
  }

  @Test
  void shrinksWritesAfterOneThatTakesOverASecond() {
    pacing.startTransaction();
    runWrite(10);
    runWrite(10);
    runWrite(1100);
    pacing.finishWrites();

    assertThat(pacing.getWriteBytes()).isEqualTo(256 * KIB);
  }

  private void runWrite(long millis) {
    pacing.startWrite();
    nowMillis += millis;
    pacing.continueWrites();
  }
}
