package io.weir.api;

import io.weir.api.graph.MetricValue;
import java.util.Arrays;

/**
 * A job's own histogram, from {@link Graph#createHistogram}. Like a {@link Counter}, it is not
 * thread-safe.
 */
public final class Histogram {
  private static final int MAX_BOUND_COUNT = 32;

  private final String name;
  private final double[] upperBounds;

  /** The bounds without negative zeros, padded with infinities to a power of two. */
  private final double[] searchBounds;

  private final long[] counts;
  private double sum;

  Histogram(String name, double[] upperBounds) {
    boolean valid = upperBounds.length >= 1 && upperBounds.length <= MAX_BOUND_COUNT;
    for (int index = 0; index < upperBounds.length; index++) {
      valid &=
          Double.isFinite(upperBounds[index])
              && (index == 0 || upperBounds[index - 1] < upperBounds[index]);
    }
    if (!valid) {
      throw new IllegalArgumentException(
          "upperBounds=%s of histogram %s must be 1 to %d finite, increasing numbers"
              .formatted(Arrays.toString(upperBounds), name, MAX_BOUND_COUNT));
    }
    this.name = name;
    this.upperBounds = upperBounds.clone();
    this.searchBounds = new double[2 * Integer.highestOneBit(upperBounds.length)];
    Arrays.setAll(
        searchBounds,
        index -> index < upperBounds.length ? upperBounds[index] + 0.0 : Double.POSITIVE_INFINITY);
    this.counts = new long[upperBounds.length + 1];
  }

  /**
   * Counts {@code value} in the first bucket whose bound is at least that value, or else in a last
   * bucket. It ignores NaN and the infinities, which would spoil the sum.
   */
  public void recordValue(double value) {
    if (Double.isFinite(value)) {
      // A binary search by the sign of the difference, so that no branch depends on the value.
      int index = 0;
      for (int step = searchBounds.length / 2; step > 0; step /= 2) {
        long difference = Double.doubleToRawLongBits(searchBounds[index + step - 1] - value);
        index += step & (int) (difference >> 63);
      }
      counts[index]++;
      sum += value;
    }
  }

  MetricValue readValue() {
    return new MetricValue(
        name,
        Arrays.stream(upperBounds).boxed().toList(),
        Arrays.stream(counts).boxed().toList(),
        sum);
  }
}
