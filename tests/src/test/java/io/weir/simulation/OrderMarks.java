package io.weir.simulation;

import io.weir.api.KeyedStream;
import io.weir.api.function.ProcessContext;
import io.weir.api.state.ValueSpec;
import io.weir.simulation.Flow.Event;
import io.weir.simulation.Flow.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.stream.IntStream;

/**
 * The operators of random graphs whose order of emission is known only when they run. Each result
 * has a mark of a fixed length as its padding, which a sink or a version function checks.
 */
final class OrderMarks {
  /** The state of {@link #checkSiblingOrder}. */
  static final ValueSpec<String> LAST_SIBLING = new ValueSpec<>("last-sibling", String.class);

  private static final int INTERVAL_MILLIS = 10;
  private static final int SIBLING_COUNT = 3;
  private static final String PAIR_PREFIX = "p";
  private static final String SIBLING_PREFIX = "s";
  private static final int NUMBERED_PREFIX_LENGTH = 10;

  private final EventQueue queue;

  /** Ascends across tasks and attempts, since the simulator has one thread. */
  private int nextNumber;

  OrderMarks(EventQueue queue) {
    this.queue = queue;
  }

  /** Marks each pair with a number in emission order and the join's key. */
  Flow addIntervalJoin(int id, Flow left, Flow right) {
    var rows = new ArrayList<Row>();
    for (Row first : left.rows()) {
      for (Row second : right.rows()) {
        if (Math.abs(first.event().timestamp() - second.event().timestamp()) <= INTERVAL_MILLIS
            && first.event().key().equals(second.event().key())) {
          Event pair = createPair(id, first.event(), second.event(), 0);
          rows.add(new Row(pair, -1, -1, pair.timestamp()));
        }
      }
    }
    return new Flow(
        "joinInterval" + id + "(" + left.description() + ", " + right.description() + ")",
        builder ->
            builder
                .getStream(left)
                .keyBy(String.class, Event::key)
                .<Event, Event>joinInterval(
                    "pairs" + id,
                    builder.getStream(right).keyBy(String.class, Event::key),
                    Duration.ofMillis(-INTERVAL_MILLIS),
                    Duration.ofMillis(INTERVAL_MILLIS),
                    Event.class,
                    (first, second, output) ->
                        output.emit(createPair(id, first, second, nextNumber++))),
        rows,
        false,
        false);
  }

  /**
   * Turns each record into siblings, which are marked with the call's number and their index, and
   * shuffles them by that mark.
   */
  Flow addShuffledFlatMap(int id, Flow input, boolean inSourceOrder) {
    return new Flow(
        (inSourceOrder ? "orderedSiblings" : "siblings") + id + "(" + input.description() + ")",
        builder -> {
          KeyedStream<String, Event> siblings =
              builder
                  .getStream(input)
                  .<Event>flatMap(
                      Event.class,
                      (event, output) -> {
                        int number = nextNumber++;
                        for (int index = 0; index < SIBLING_COUNT; index++) {
                          output.emit(createSibling(event, number, index));
                        }
                      })
                  .keyBy(String.class, Event::padding);
          return (inSourceOrder ? siblings.inSourceOrder() : siblings)
              .<Event>process("siblings" + id, Event.class, (event, output) -> output.emit(event));
        },
        input.rows().stream()
            .flatMap(
                row ->
                    IntStream.range(0, SIBLING_COUNT)
                        .mapToObj(index -> row.withEvent(createSibling(row.event(), 0, index))))
            .toList(),
        false,
        false);
  }

  /** Returns the suffix with which {@link ExpectedOutput} checks the order of a pair, or "". */
  static String formatPairPosition(Event event) {
    String mark = event.padding();
    return mark.startsWith(PAIR_PREFIX)
        ? ExpectedOutput.formatPosition(
            mark.substring(NUMBERED_PREFIX_LENGTH),
            Long.parseLong(mark.substring(1, NUMBERED_PREFIX_LENGTH)))
        : "";
  }

  /** Checks that a version function takes the siblings of one call in emission order. */
  void checkSiblingOrder(Event event, ProcessContext<?, ?> context) {
    String mark = event.padding();
    if (!mark.startsWith(SIBLING_PREFIX)) {
      return;
    }
    String lastMark = context.getState(LAST_SIBLING).getOrDefault("");
    if (lastMark.regionMatches(0, mark, 0, NUMBERED_PREFIX_LENGTH)
        && lastMark.compareTo(mark) > 0) {
      queue.reportViolation("a version function took sibling=" + mark + " after " + lastMark);
    }
    context.getState(LAST_SIBLING).set(mark);
  }

  /** A stateful function orders its results without an origin only within each of its keys. */
  static Event removeSiblingMark(Event event, int partition) {
    return partition < 0 && event.padding().startsWith(SIBLING_PREFIX)
        ? event.withPadding("x".repeat(event.padding().length()))
        : event;
  }

  private static Event createPair(int origin, Event first, Event second, int number) {
    return new Event(
        first.key(),
        second.group(),
        origin,
        Math.max(first.timestamp(), second.timestamp()),
        3 * first.amount() + second.amount(),
        formatMark(PAIR_PREFIX, number, first.key()));
  }

  private static Event createSibling(Event event, int number, int index) {
    return event.withPadding(formatMark(SIBLING_PREFIX, number, Integer.toString(index)));
  }

  private static String formatMark(String prefix, int number, String suffix) {
    return "%s%09d%s".formatted(prefix, number, suffix);
  }
}
