package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class KeyHashTest {
  @Test
  void hashesAPrefixedKeyLikeItsConcatenation() {
    var random = new Random(1);
    for (int iteration = 0; iteration < 10_000; iteration++) {
      var key = new byte[1 + Long.BYTES + random.nextInt(64)];
      random.nextBytes(key);
      assertThat(KeyHash.computePrefixedHash(key[0], Arrays.copyOfRange(key, 1, key.length)))
          .as("keyLength=%d", key.length)
          .isEqualTo(KeyHash.computeHash(key, 0, key.length));
    }
  }
}
