package io.weir.api.graph;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The state of a job's own counter or histogram.
 *
 * @param upperBounds empty for a counter
 * @param counts one for each bound, and a last one for the greater values; not cumulative
 * @param sum that of a histogram's values
 */
public record MetricValue(String name, List<Double> upperBounds, List<Long> counts, double sum) {
  public boolean isCounter() {
    return upperBounds.isEmpty();
  }

  public long sumCounts() {
    return counts.stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the total of both, or {@code later} if an update has changed the buckets. */
  public MetricValue addValue(MetricValue later) {
    return upperBounds.equals(later.upperBounds) ? combineValues(later, 1) : later;
  }

  /** Returns the increase since {@code earlier}, which is of the same task. */
  public MetricValue subtractValue(MetricValue earlier) {
    return combineValues(earlier, -1);
  }

  private MetricValue combineValues(MetricValue other, int sign) {
    return new MetricValue(
        name,
        upperBounds,
        IntStream.range(0, counts.size())
            .mapToObj(index -> counts.get(index) + sign * other.counts.get(index))
            .toList(),
        sum + sign * other.sum);
  }
}
