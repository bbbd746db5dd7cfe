package gridcheck.delay;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLongArray;

/** The largest delays by scheduled second. Times outside the run are ignored. */
public final class Timeline {
  private final long startMs;
  private final long endMs;
  private final AtomicLongArray alertCounts;
  private final AtomicLongArray maxAlertMicros;
  private final AtomicLongArray maxAcknowledgmentMicros;
  private final AtomicLongArray maxWindowMicros;

  Timeline(long startMs, long endMs) {
    this.startMs = startMs;
    this.endMs = endMs;
    int secondCount = Math.toIntExact(Math.ceilDiv(endMs - startMs, 1000));
    this.alertCounts = new AtomicLongArray(secondCount);
    this.maxAlertMicros = new AtomicLongArray(secondCount);
    this.maxAcknowledgmentMicros = new AtomicLongArray(secondCount);
    this.maxWindowMicros = new AtomicLongArray(secondCount);
  }

  void recordAlert(long sendTimeMs, long delayMicros) {
    if (sendTimeMs >= startMs && sendTimeMs < endMs) {
      alertCounts.incrementAndGet(getSecond(sendTimeMs));
      maxAlertMicros.accumulateAndGet(getSecond(sendTimeMs), delayMicros, Math::max);
    }
  }

  void recordAcknowledgment(long sendTimeMs, long delayMicros) {
    if (sendTimeMs >= startMs && sendTimeMs < endMs) {
      maxAcknowledgmentMicros.accumulateAndGet(getSecond(sendTimeMs), delayMicros, Math::max);
    }
  }

  void recordWindow(long closeMs, long delayMicros) {
    if (closeMs >= startMs && closeMs < endMs) {
      maxWindowMicros.accumulateAndGet(getSecond(closeMs), delayMicros, Math::max);
    }
  }

  public void writeCsv(Path file) throws IOException {
    try (Writer writer = Files.newBufferedWriter(file)) {
      writer.write(
          "second,epoch_ms,alert_count,max_alert_delay_ms,max_ack_delay_ms,max_window_delay_ms\n");
      for (int second = 0; second < alertCounts.length(); second++) {
        writer.write(
            String.format(
                Locale.ROOT,
                "%d,%d,%d,%.1f,%.1f,%.1f\n",
                second,
                startMs + second * 1000L,
                alertCounts.get(second),
                maxAlertMicros.get(second) / 1000.0,
                maxAcknowledgmentMicros.get(second) / 1000.0,
                maxWindowMicros.get(second) / 1000.0));
      }
    }
  }

  private int getSecond(long timeMs) {
    return (int) ((timeMs - startMs) / 1000);
  }
}
