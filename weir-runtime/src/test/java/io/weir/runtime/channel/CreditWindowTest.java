package io.weir.runtime.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class CreditWindowTest {
  private static final int CHANNEL_COUNT = 8;

  @Test
  void growsTheWindowOfAChannelWithHalfOfTheInput() {
    List<Integer> windows = measureWindows(1 << 30);
    assertThat(windows.getFirst()).isBetween(3 * windows.getLast(), 5 * windows.getLast());
  }

  @Test
  void keepsAllWindowsWithinTheMemory() {
    assertThat(measureWindows(1 << 20).stream().mapToInt(Integer::intValue).sum())
        .isLessThanOrEqualTo(1 << 20);
  }

  @Test
  void shrinksWithTheMemory() {
    var memoryBytes = new AtomicLong(1 << 30);
    var window = new CreditWindow(memoryBytes::get, CHANNEL_COUNT, true);
    memoryBytes.set(CHANNEL_COUNT * 1000);
    window.addActiveTime(0);
    assertThat(window.new Share().getWindowBytes()).isEqualTo(1000);
  }

  private static List<Integer> measureWindows(long memoryBytes) {
    var window = new CreditWindow(() -> memoryBytes, CHANNEL_COUNT, true);
    List<CreditWindow.Share> shares =
        Stream.generate(() -> window.new Share()).limit(CHANNEL_COUNT).toList();
    for (int round = 0; round < 5000; round++) {
      shares.forEach(share -> share.addConsumedBytes(300));
      shares.getFirst().addConsumedBytes(300 * (CHANNEL_COUNT - 2));
      window.addActiveTime(TimeUnit.MILLISECONDS.toNanos(1));
    }
    return shares.stream().map(CreditWindow.Share::getWindowBytes).toList();
  }
}
