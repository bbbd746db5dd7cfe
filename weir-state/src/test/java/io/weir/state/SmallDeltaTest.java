package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that changes by a few bytes in each of many checkpoints. */
final class SmallDeltaTest extends TieredStateFixture {
  @ParameterizedTest
  @ValueSource(ints = {7, 12, 500, 515, 1000})
  void restoresAllChangesWithFewRequests(int checkpointCount) throws IOException {
    startWorker(AMPLE_CACHE_BYTES);
    for (int version = 0; version < checkpointCount; version++) {
      writeKey(version % 300, version);
      writeCheckpoints(1);
    }

    requestCount = 0;
    startWorker(AMPLE_CACHE_BYTES);

    assertThat(requestCount).isLessThan(32);
    for (int version = Math.max(0, checkpointCount - 300); version < checkpointCount; version++) {
      checkKey(version % 300, version);
    }
  }
}
