package io.weir.runtime.operator.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.runtime.operator.KeyBatch;
import io.weir.state.KeyHash;
import io.weir.state.StateKey;
import java.util.HashMap;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class RecentLookupsTest {
  private static final long TIME = 5;

  @SuppressWarnings("unchecked")
  private final Codec<Object> codec = (Codec<Object>) (Codec<?>) Codecs.forType(String.class);

  @AutoClose private final ThreadScheduler scheduler = new ThreadScheduler("test", 1);
  private final KeyBatch batch = new KeyBatch(codec, KeyBatch.MAX_SIZE, scheduler);
  private final RecentLookups lookups = new RecentLookups(64);

  @Test
  void returnsTheLatestValueOfAKeyOfAnyLengthOrAMiss() {
    var random = new Random(1);
    var valueByKey = new HashMap<String, Object>();
    for (int step = 0; step < 20_000; step++) {
      String key = "k".repeat(random.nextInt(100)) + random.nextInt(2);
      if (random.nextInt(4) == 0) {
        lookups.removeKey(encodeKey(key));
        valueByKey.remove(key);
      } else if (random.nextBoolean()) {
        lookups.putValue(encodeKey(key), TIME, TIME + 1, step);
        valueByKey.put(key, step);
        assertThat(findValue(key))
            .isEqualTo(
                encodeKey(key).length <= RecentLookups.MAX_KEY_BYTES ? step : RecentLookups.MISS);
      }
      assertThat(findValue(key))
          .as("step=%d", step)
          .isIn(RecentLookups.MISS, valueByKey.getOrDefault(key, RecentLookups.MISS));
    }
  }

  @Test
  void distinguishesLongKeysOfOneHash() {
    String first = "a".repeat(36);
    String second = "b".repeat(36);
    lookups.putValue(encodeKey(first), TIME, TIME + 1, "first");
    StateKey colliding = encodeKey(second);
    colliding.hash = encodeKey(first).hash;
    assertThat(lookups.findValue(colliding, TIME)).isSameAs(RecentLookups.MISS);

    lookups.putValue(colliding, TIME, TIME + 1, "second");
    assertThat(lookups.findValue(colliding, TIME)).isEqualTo("second");
    assertThat(findValue(first)).isSameAs(RecentLookups.MISS);
  }

  /** Looks {@code key} up alone and in a batch. */
  private @Nullable Object findValue(String key) {
    var results = new Object[1];
    var _ = batch.addKey(key, 0);
    lookups.findValues(batch, new long[] {TIME}, results);
    batch.finishBatch();
    assertThat(lookups.findValue(encodeKey(key), TIME)).isSameAs(results[0]);
    return results[0];
  }

  private StateKey encodeKey(String key) {
    byte[] bytes = codec.toBytes(key);
    return new StateKey()
        .wrapRange(KeyHash.computeHash(bytes, 0, bytes.length), bytes, 0, bytes.length);
  }
}
