package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Job;
import io.weir.api.Windows;
import io.weir.operator.WindowApiTest.Event;
import io.weir.testing.job.JobTestDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares windows with a map, for accumulators of each stored form and across job updates. */
final class AccumulatorModelTest {
  private static final long PANE_MILLIS = 1000;
  private static final int LATENESS_MILLIS = 1500;
  private static final int EVENT_COUNT = 4000;
  private static final @Nullable String[] LABELS = {
    "north", "south", "north", "", "east", "\u20ac", "x".repeat(64), "y".repeat(1100), null
  };

  record Flat(long maxAmount, @Nullable String label, int count, boolean odd, double sum) {}

  /** An earlier schema of {@link Flat}, with the same length. */
  record Reordered(int count, double sum, boolean odd, @Nullable String label, long maxAmount) {
    static Reordered convertFrom(Flat flat) {
      return new Reordered(flat.count, flat.sum, flat.odd, flat.label, flat.maxAmount);
    }

    Flat convertToFlat() {
      return new Flat(maxAmount, label, count, odd, sum);
    }
  }

  record Nested(List<Long> amounts) {}

  /** {@code merge} is commutative, and {@code format} is the same for all schemas of a value. */
  private record Form<A>(
      Class<A> type, Function<Event, A> create, BinaryOperator<A> merge, Function<A, ?> format) {}

  private record WindowKey(long start, String key) {}

  private static final Form<Flat> FLAT =
      new Form<>(
          Flat.class, AccumulatorModelTest::createFlat, AccumulatorModelTest::mergeFlat, f -> f);

  private static final Form<Reordered> REORDERED =
      new Form<>(
          Reordered.class,
          event -> Reordered.convertFrom(createFlat(event)),
          (left, right) ->
              Reordered.convertFrom(mergeFlat(left.convertToFlat(), right.convertToFlat())),
          Reordered::convertToFlat);

  private static final Form<Long> BOXED =
      new Form<>(Long.class, Event::amount, Long::sum, sum -> sum);

  private static final Form<Nested> NESTED =
      new Form<>(
          Nested.class,
          event -> new Nested(List.of(event.amount())),
          (left, right) ->
              new Nested(
                  Stream.concat(left.amounts.stream(), right.amounts.stream()).sorted().toList()),
          nested -> nested);

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("weir.seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesAMap(long seed) {
    var random = new Random(seed * 7919);
    List<Form<?>> forms =
        switch ((int) (seed % 4)) {
          case 0 -> List.of(BOXED);
          case 1 -> List.of(NESTED);
          default -> List.of(REORDERED, FLAT);
        };
    int paneCount = 1 + random.nextInt(2);
    int keyCount = 1 + random.nextInt(random.nextBoolean() ? 10 : 600);
    var events = new ArrayList<Event>();
    var lines = new ArrayList<String>();
    try (var driver = new JobTestDriver(createJob(forms.getFirst(), paneCount), Map.of())) {
      for (int index = 0; index < EVENT_COUNT; index++) {
        int key = random.nextInt(keyCount);
        long time = 10_000 + index - random.nextInt(LATENESS_MILLIS);
        events.add(new Event(key + "k".repeat(key % 5 == 4 ? key : 0), time, random.nextInt(999)));
        driver.pipeInput("events", events.getLast());
        if (random.nextInt(1000) == 0) {
          driver.updateJob(createJob(forms.get(random.nextInt(forms.size())), paneCount), Map.of());
        } else if (random.nextInt(50) == 0) {
          lines.addAll(driver.readOutput("lines", String.class));
        }
      }
      driver.finishInput();
      lines.addAll(driver.readOutput("lines", String.class));
    }
    assertThat(lines.stream().sorted().toList())
        .isEqualTo(computeLines(forms.getFirst(), paneCount, events));
  }

  private static <A> Job createJob(Form<A> form, int paneCount) {
    Duration pane = Duration.ofMillis(PANE_MILLIS);
    return WindowApiTest.createJob(
        Duration.ofMillis(LATENESS_MILLIS),
        events ->
            events
                .keyBy(String.class, Event::key)
                .window(
                    paneCount == 1
                        ? Windows.tumbling(pane)
                        : Windows.sliding(pane.multipliedBy(paneCount), pane))
                .aggregate(form.type, (event, _) -> form.create.apply(event), form.merge)
                .process(
                    "window",
                    String.class,
                    (window, value, context) ->
                        context.emit(
                            formatLine(
                                form, new WindowKey(window.start(), context.getKey()), value))));
  }

  private static <A> List<String> computeLines(Form<A> form, int paneCount, List<Event> events) {
    var model = new HashMap<WindowKey, A>();
    for (Event event : events) {
      for (int index = 0; index < paneCount; index++) {
        long start = (event.time() / PANE_MILLIS - index) * PANE_MILLIS;
        model.merge(new WindowKey(start, event.key()), form.create.apply(event), form.merge);
      }
    }
    return model.entrySet().stream()
        .map(entry -> formatLine(form, entry.getKey(), entry.getValue()))
        .sorted()
        .toList();
  }

  private static <A> String formatLine(Form<A> form, WindowKey key, A value) {
    return key + " " + form.format.apply(value);
  }

  private static Flat createFlat(Event event) {
    return new Flat(
        event.amount(), LABELS[(int) event.amount() % LABELS.length], 1, true, event.amount());
  }

  private static Flat mergeFlat(Flat left, Flat right) {
    Flat larger = left.maxAmount > right.maxAmount ? left : right;
    return new Flat(
        larger.maxAmount,
        larger.label,
        left.count + right.count,
        left.odd ^ right.odd,
        left.sum + right.sum);
  }
}
