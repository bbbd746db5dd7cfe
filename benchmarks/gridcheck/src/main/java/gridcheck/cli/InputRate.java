package gridcheck.cli;

import java.util.function.LongSupplier;

/** The input rate between two samples of the record count, which fail while the broker is down. */
final class InputRate {
  private static final String UNKNOWN = "-";

  private final LongSupplier recordCount;
  private final int periodSeconds;

  /** Is -1 after a failed sample. */
  private long previousCount;

  InputRate(LongSupplier recordCount, int periodSeconds) {
    this.recordCount = recordCount;
    this.periodSeconds = periodSeconds;
  }

  /** Call it once per period. */
  String sampleRate() {
    long startCount = previousCount;
    try {
      previousCount = recordCount.getAsLong();
    } catch (IllegalStateException exception) {
      System.err.println(exception.getMessage());
      previousCount = -1;
    }
    return startCount < 0 || previousCount < 0
        ? UNKNOWN
        : Long.toString((previousCount - startCount) / periodSeconds);
  }
}
