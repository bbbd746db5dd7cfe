package io.weir.protocol.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class MachineTimesTest {
  @Test
  void sumsTheTicksOfEachKind() {
    // The user time already includes the last two fields, which are the time of guests.
    assertThat(MachineTimes.parseLine("cpu  1 2 4 8 16 32 64 128 256 512"))
        .isEqualTo(new MachineTimes(1030, 1280, 240));
  }

  @Test
  void readsTheTimesOfThisMachine() {
    assertThat(MachineTimes.readTimes()).isNotNull();
  }
}
