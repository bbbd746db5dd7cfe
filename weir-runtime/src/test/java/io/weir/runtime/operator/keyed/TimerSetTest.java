package io.weir.runtime.operator.keyed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.state.StateKey;
import java.util.LinkedHashSet;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimerSetTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 40, 2000})
  void matchesLinkedHashSet(int keyCount) {
    var random = new Random(keyCount);
    var timers = new TimerSet(0);
    var expected = new LinkedHashSet<String>();
    for (int step = 0; step < 20_000; step++) {
      int number = random.nextInt(keyCount);
      String text = number + "-timestamp";
      // Four keys share each hash.
      StateKey key = new StateKey().wrapRange(number / 4, text.getBytes(UTF_8), 0, text.length());
      int operation = random.nextInt(5);
      if (operation == 0) {
        timers.removeKey(key);
        expected.remove(text);
      } else if (operation == 1 && !expected.isEmpty()) {
        StateKey polled = timers.pollKey(new StateKey());
        assertThat(new String(polled.array, polled.offset, polled.length, UTF_8))
            .isEqualTo(expected.removeFirst());
      } else {
        timers.addKey(key);
        expected.add(text);
      }
      assertThat(timers.containsKey(key)).isEqualTo(expected.contains(text));
      assertThat(timers.isEmpty()).isEqualTo(expected.isEmpty());
    }
  }
}
