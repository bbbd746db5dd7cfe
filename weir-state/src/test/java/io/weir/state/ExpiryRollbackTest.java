package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A rollback in place can apply a reset of the time. */
final class ExpiryRollbackTest extends TieredStateFixture {
  @Test
  void keepsValuesThatExpireBeforeTheTimeOfAnEarlierAttempt() throws IOException {
    startWorker(AMPLE_CACHE_BYTES);
    table.enableExpiry();
    store.advanceTime(Long.MAX_VALUE);
    writeCheckpoints(10);
    assertThat(store.rollBack(snapshot)).isTrue();
    store.advanceTime(-1);
    writeKeys(1);
    writeCheckpoints(20);
    checkKeys(1);
  }
}
