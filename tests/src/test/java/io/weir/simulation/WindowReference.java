package io.weir.simulation;

import io.weir.api.Window;
import io.weir.api.Windows;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws the parameters of {@link WindowJob}, and computes its results from their definitions. */
final class WindowReference {
  static final long COUNT_WINDOW_MILLIS = 70;

  record Event(String key, long timestamp, int id) {}

  /** A line of output. Those with the same first word must appear in timestamp order. */
  record Result(long timestamp, String line) {}

  final Windows.Aligned windows;
  final long gapMillis;
  final long lowerMillis;
  final long upperMillis;
  private final String padding;
  private final List<Event> left;
  private final List<Event> right;
  private final List<Event> union;

  WindowReference(Random random, List<Event> left, List<Event> right, boolean usesCalendar) {
    this.left = left;
    this.right = right;
    union = Stream.concat(left.stream(), right.stream()).toList();
    long slideMillis = 50L * (2 + random.nextInt(30));
    windows =
        usesCalendar
            ? drawCalendar(random)
            : random.nextInt(4) == 0
                ? new Windows.Tumbling(slideMillis)
                : new Windows.Sliding(slideMillis + 50L * random.nextInt(30), slideMillis);
    gapMillis = random.nextInt(8) == 0 ? 1 + random.nextInt(5) : 50L * (1 + random.nextInt(20));
    lowerMillis = 50L * (random.nextInt(30) - 20);
    upperMillis = lowerMillis + 50L * random.nextInt(20);
    padding = " " + "x".repeat(random.nextBoolean() ? 0 : random.nextInt(2000));
  }

  static String formatSum(String key, long index, Window window, long sum) {
    return key + "/ " + index + " " + window + " " + sum;
  }

  static String formatGroup(String key, Window window, List<Event> first, List<Event> second) {
    return key + "/ " + window + " " + formatEvents(first) + " " + formatEvents(second);
  }

  /** Pairs have no defined order, so each has its own first word. */
  static String formatPair(Event first, Event second, long timestamp) {
    return first.id() + "/" + second.id() + "/" + timestamp + " " + first.key();
  }

  /** Long lines exhaust the credit, so that checkpoints and faults interrupt a window's firing. */
  String padLine(String line) {
    return line + padding;
  }

  void expectResults(List<Result> results, ExpectedOutput lines, ExpectedOutput counts) {
    var countsByStart = new TreeMap<Long, Integer>();
    for (Result result : results) {
      String line = padLine(result.line());
      lines.addLine(line, line.substring(0, line.indexOf(' ')), result.timestamp());
      long start = Math.floorDiv(result.timestamp(), COUNT_WINDOW_MILLIS) * COUNT_WINDOW_MILLIS;
      countsByStart.merge(start, 1, Integer::sum);
    }
    countsByStart.forEach(
        (start, count) -> counts.addLine("count/" + start + " " + count, "count", start));
  }

  @Override
  public String toString() {
    return "windows=%s gapMillis=%d lowerMillis=%d upperMillis=%d"
        .formatted(windows, gapMillis, lowerMillis, upperMillis);
  }

  List<Result> computeSlidingSums() {
    var results = new ArrayList<Result>();
    var indexes = new HashMap<String, Long>();
    forEachGroup(
        union,
        (window, events) -> {
          long index = indexes.merge(events.getFirst().key(), 1L, Long::sum) - 1;
          results.add(createSum(index, window, events));
        });
    return results;
  }

  List<Result> computeSessionSums() {
    var results = new ArrayList<Result>();
    for (List<Event> events : groupByKey(union).values()) {
      events.sort(Comparator.comparingLong(Event::timestamp));
      int sessionIndex = 0;
      int start = 0;
      for (int end = 1; end <= events.size(); end++) {
        long windowEnd = events.get(end - 1).timestamp() + gapMillis;
        if (end == events.size() || events.get(end).timestamp() >= windowEnd) {
          var window = new Window(events.get(start).timestamp(), windowEnd);
          results.add(createSum(sessionIndex++, window, events.subList(start, end)));
          start = end;
        }
      }
    }
    return results;
  }

  List<Result> computeHighestEvents() {
    var results = new ArrayList<Result>();
    for (Window window : listWindows()) {
      selectEvents(left, window).stream()
          .max(Comparator.comparingInt(Event::id))
          .ifPresent(
              event -> results.add(new Result(window.end() - 1, "all/ " + window + " " + event)));
    }
    return results;
  }

  List<Result> computeGroups(boolean includesRight) {
    var results = new ArrayList<Result>();
    Map<String, List<Event>> firsts = groupByKey(left);
    Map<String, List<Event>> seconds = groupByKey(includesRight ? right : List.of());
    forEachGroup(
        includesRight ? union : left,
        (window, events) -> {
          String key = events.getFirst().key();
          List<Event> first = selectEvents(firsts.getOrDefault(key, List.of()), window);
          List<Event> second = selectEvents(seconds.getOrDefault(key, List.of()), window);
          results.add(new Result(window.end() - 1, formatGroup(key, window, first, second)));
        });
    return results;
  }

  List<Result> computeWindowPairs() {
    var results = new ArrayList<Result>();
    for (Window window : listWindows()) {
      long timestamp = window.end() - 1;
      forEachPair(
          selectEvents(left, window),
          selectEvents(right, window),
          (first, second) ->
              results.add(new Result(timestamp, formatPair(first, second, timestamp))));
    }
    return results;
  }

  List<Result> computeIntervalPairs() {
    var results = new ArrayList<Result>();
    forEachPair(
        left,
        right,
        (first, second) -> {
          long difference = second.timestamp() - first.timestamp();
          long timestamp = Math.max(first.timestamp(), second.timestamp());
          if (difference >= lowerMillis && difference <= upperMillis) {
            results.add(new Result(timestamp, formatPair(first, second, timestamp)));
          }
        });
    return results;
  }

  List<Result> computeRunningSums(List<SimulatedSource.Entry<Event>> entries) {
    var results = new ArrayList<Result>();
    var sums = new HashMap<String, Long>();
    for (SimulatedSource.Entry<Event> entry : entries) {
      String key = entry.value().key() + "/" + entry.partition();
      long sum = sums.merge(key, (long) entry.value().id(), Long::sum);
      results.add(new Result(entry.value().timestamp(), key + "/" + sum));
    }
    return results;
  }

  /** The first midnight of 1970 in the zone is within the input. */
  private static Windows.Calendar drawCalendar(Random random) {
    return new Windows.Calendar(
        random.nextBoolean() ? ChronoUnit.DAYS : ChronoUnit.MONTHS,
        ZoneOffset.ofTotalSeconds(-random.nextInt(RandomJob.DURATION_MILLIS / 1000)));
  }

  /** Shows the order of the timestamps, and ignores that of events with equal ones. */
  private static String formatEvents(List<Event> events) {
    return events.stream().map(Event::timestamp).toList()
        + ""
        + events.stream().map(Event::id).sorted().toList();
  }

  private static Result createSum(long index, Window window, List<Event> events) {
    long sum = events.stream().mapToLong(Event::id).sum();
    return new Result(window.end() - 1, formatSum(events.getFirst().key(), index, window, sum));
  }

  private static Map<String, List<Event>> groupByKey(List<Event> events) {
    return events.stream()
        .collect(Collectors.groupingBy(Event::key, Collectors.toCollection(ArrayList::new)));
  }

  private static List<Event> selectEvents(List<Event> events, Window window) {
    return events.stream()
        .filter(event -> event.timestamp() >= window.start() && event.timestamp() < window.end())
        .sorted(Comparator.comparingLong(Event::timestamp))
        .toList();
  }

  private static void forEachPair(
      List<Event> firsts, List<Event> seconds, BiConsumer<Event, Event> action) {
    Map<String, List<Event>> secondsByKey = groupByKey(seconds);
    for (Event first : firsts) {
      secondsByKey
          .getOrDefault(first.key(), List.of())
          .forEach(second -> action.accept(first, second));
    }
  }

  private void forEachGroup(List<Event> events, BiConsumer<Window, List<Event>> action) {
    for (Window window : listWindows()) {
      groupByKey(selectEvents(events, window))
          .values()
          .forEach(group -> action.accept(window, group));
    }
  }

  /** Returns every window that can hold an event, in order. */
  private List<Window> listWindows() {
    if (windows instanceof Windows.Calendar(ChronoUnit unit, ZoneId zone)) {
      LongFunction<Long> findStart =
          index -> LocalDate.EPOCH.plus(index, unit).atStartOfDay(zone).toInstant().toEpochMilli();
      return List.of(
          new Window(findStart.apply(-1), findStart.apply(0)),
          new Window(findStart.apply(0), findStart.apply(1)));
    }
    var fixed = (Windows.Fixed) windows;
    var result = new ArrayList<Window>();
    for (long start = -100 * fixed.slideMillis();
        start < 2L * RandomJob.DURATION_MILLIS;
        start += fixed.slideMillis()) {
      result.add(new Window(start, start + fixed.sizeMillis()));
    }
    return result;
  }
}
