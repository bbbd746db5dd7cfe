package gridcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InputRateTest {
  @Test
  void continuesAfterABrokerOutage() {
    Iterator<Long> counts = List.of(20L, -1L, 900L, 940L).iterator();
    var rate =
        new InputRate(
            () -> {
              long count = counts.next();
              if (count < 0) {
                throw new IllegalStateException("cannot list offsets");
              }
              return count;
            },
            2);
    assertThat(Stream.generate(rate::sampleRate).limit(4)).containsExactly("10", "-", "-", "20");
  }
}
