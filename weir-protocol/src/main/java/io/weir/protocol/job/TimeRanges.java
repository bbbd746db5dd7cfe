package io.weir.protocol.job;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An immutable set of times.
 *
 * @param ranges in any order; the accessor returns them ascending and disjoint
 */
public record TimeRanges(List<Range> ranges) {
  public static final TimeRanges EMPTY = new TimeRanges(List.of());

  /** Both bounds are inclusive. */
  public record Range(long minTime, long maxTime) {}

  public TimeRanges {
    var merged = new ArrayList<Range>();
    for (Range range : ranges.stream().sorted(Comparator.comparingLong(Range::minTime)).toList()) {
      if (merged.isEmpty() || merged.getLast().maxTime() < range.minTime()) {
        merged.add(range);
      } else {
        Range previous = merged.removeLast();
        merged.add(new Range(previous.minTime(), Math.max(previous.maxTime(), range.maxTime())));
      }
    }
    ranges = List.copyOf(merged);
  }

  /** Returns all times up to {@code maxTime}, or none for {@code Long.MIN_VALUE}. */
  public static TimeRanges createPrefix(long maxTime) {
    return maxTime == Long.MIN_VALUE
        ? EMPTY
        : new TimeRanges(List.of(new Range(Long.MIN_VALUE, maxTime)));
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Returns {@code Long.MIN_VALUE} for the empty set. */
  public long getMaxTime() {
    return isEmpty() ? Long.MIN_VALUE : ranges.getLast().maxTime();
  }

  /** Returns true if the set has a time from {@code minTime} to {@code maxTime}, inclusive. */
  public boolean overlapsRange(long minTime, long maxTime) {
    int low = 0;
    int high = ranges.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (ranges.get(middle).maxTime() < minTime) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < ranges.size() && ranges.get(low).minTime() <= maxTime;
  }

  public TimeRanges addRanges(TimeRanges other) {
    return new TimeRanges(Stream.concat(ranges.stream(), other.ranges.stream()).toList());
  }

  public TimeRanges mapBounds(LongUnaryOperator minFunction, LongUnaryOperator maxFunction) {
    return new TimeRanges(
        ranges.stream()
            .map(
                range ->
                    new Range(
                        minFunction.applyAsLong(range.minTime()),
                        maxFunction.applyAsLong(range.maxTime())))
            .toList());
  }

  /** Returns a superset with at most {@code maxCount} ranges, by closing the shortest gaps. */
  public TimeRanges limitRangeCount(int maxCount) {
    var gaps = new ArrayList<Range>();
    for (int index = 1; index < ranges.size(); index++) {
      gaps.add(new Range(ranges.get(index - 1).maxTime(), ranges.get(index).minTime()));
    }
    gaps.sort(Comparator.comparing(gap -> gap.maxTime() - gap.minTime(), Long::compareUnsigned));
    return addRanges(new TimeRanges(gaps.subList(0, Math.max(0, ranges.size() - maxCount))));
  }

  String formatText() {
    return ranges.stream()
        .map(range -> range.minTime() + ":" + range.maxTime())
        .collect(Collectors.joining(","));
  }

  static TimeRanges parseText(String text) {
    return new TimeRanges(
        Arrays.stream(text.split(",", -1))
            .map(range -> range.split(":", 2))
            .map(bounds -> new Range(Long.parseLong(bounds[0]), Long.parseLong(bounds[1])))
            .toList());
  }
}
